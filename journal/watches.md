# Watches

Two million apps want each change of a few keys within a second, and proof that silence means no change. Polling once a second is 13 times
the design load. Packets are the scarcest resource: the last run on 4,096 nodes collapsed at about 700 datagrams a second for each node.
[Architecture](../docs/architecture.md#a-watch) describes the result, and [watch clients](watch-clients.md) the other side.

## Method

`TestFollowersUnderAttack` gives each simulated node 37 reads and 1.2 writes a second, a quarter of a core, 100 Mbit/s, and 490 followers of five keys.
Half of them follow one key that changes every second, and the other keys are drawn like those of the reads, by Zipf's law. Its phases last 10 s: normal, the onset of a block of a random
tenth, the continued attack, and half of the followers reconnecting within 1 s. Its followers reconnect like the Go client, and their events have no delay or CPU cost. The count of datagrams ignores that
small messages share one. Each figure is one run of seed 1, and the load ratio varies by about 0.3 between phases.

## How a node learns of changes

| Option | Cost at 4,096 nodes and 128 shards | Verdict |
|---|---|---|
| Subscriptions in the groups | Each rotation moves or rebuilds them. A push proves nothing about silence, so it needs polls too. | Not built, because polling meets the targets |
| Each node asks each shard, 4 times a second | 512 requests and 1,024 datagrams a second for each node (computed) | Too many |
| The same through relays, in bundles of 32 shards | 24 requests and 74 datagrams, with 29 KB (measured) | Chosen |
| A relay answers at once from its last round, with that round's age | The same | Rejected: a relay whose clock stops would give false proofs |

I expected 48 to 64 datagrams. The results of 32 shards need two datagrams at 5,000 writes a second, and slow shards follow in a further message.

These variants changed one thing each, on 256 nodes with 5 shards. A tenth of the writes went to keys drawn like the reads, and a turn lasted 2 s.

| Variant | Datagrams a node and second, of which polls | p99, normal | p99, attack | Highest load ratio |
|---|---|---|---|---|
| No followers | 180, 0 | | | 3.06 |
| Relays | 247, 11 | 300 ms | 470 ms | 2.95 |
| No relays | 306, 41 | 290 ms | 350 ms | 2.99 |
| A poll every 500 ms | 236, 6 | 530 ms | 740 ms | 2.77 |
| A turn of 0.5 s | 244, 11 | 320 ms | 500 ms | 2.75 |
| Three sites, 80 ms apart | 273, 11 | 410 ms | 730 ms | 2.84 |
| All writes drawn like the reads | 426, 11 | 320 ms | 340 ms | 3.63 |

A poll every 500 ms leaves no time for a second blocked relay. A relay gets 16 times the mean of the polls and of the reads of changed keys, so a turn of 2 s can
put 3.2 times that traffic into a window of 10 s. With 96 such reads a second at 4,096 nodes, the load ratio was 3.65. The turn is now 1 s.

## Reading a changed key

All nodes learn of a change of the popular key within about 100 ms. The ordinary path sends those reads to the two or three relays of a hot key.
Sending them to the relay that has just answered the poll needs no new message, and no hint from a member.

| 1,024 nodes, 20 followers each | Most messages at one node in 100 ms, normal | The same, attack | Median delay | p99, attack |
|---|---|---|---|---|
| The ordinary path | 1,244 | 883 | 260 ms | 670 ms |
| The poll's relay (chosen) | 596 | 707 | 190 ms | 720 ms |

On 256 nodes the two did not differ. A value over 16 KiB still goes from its holders to each node, so a large value with followers on thousands of nodes is slow. That is not measured.

## Reconnecting

A new node must read each key that it does not follow yet. For a million followers that is over 3 million reads, or 20 s of the design load. So a node
admits only what its budget pays for, and each `current` event carries the follower's positions. A node that has the hashes of the last 20 s then knows which keys are unchanged.

| Half reconnect, 256 nodes | Requests and datagrams a node and second | Refusals | p99 | Followers current after 10 s |
|---|---|---|---|---|
| Versions alone | 407, 417 | 229,552 | 6.59 s | 91% |
| With `resume` (chosen) | 211, 237 | 0 | 1.04 s | 99.96% |

Each claim has a checksum over the cluster, the key, the version and the position. With a bare position, a client that sent it with older versions would get a false `current`.
`Last-Event-ID` would invite exactly that, because a browser repeats the versions of its first URL.

The first queue of reads gave each client one key a turn. Later followers then overtook admitted ones, and 4,880 streams of 125,440 ended before their first proof. With eight keys a turn and half the allowed wait, none did, although that run had no other load yet.

## Imports

An import lists every key, so a cluster that imports 500,000 keys a second would send each node 2 MB a second. Sending each node's keys to the relay instead costs 26 KB a second at all times, and leaves no history for `resume`.
So a relay filters only a list that exceeds the node's keys by 64. It withholds the first such list, which delays that shard by one poll. Only a script tests this; no import ran at scale with followers.

## 4,096 nodes

The run with one changing key ended without a result in its third phase, for an unknown reason, so this size has no figures for the rest of the attack or for a mass reconnection.
Two million followers connected over 28 s, and all were current after 38 s and 3.7 million refusals. The first phase includes the cold start of the readers' load.

| Followed changes | Phase | Median, p99 and longest delay | Missed reads | Load ratio | Requests and datagrams a node and second |
|---|---|---|---|---|---|
| No followers | Normal | | 0 | 4.26 | 167, 242 |
| No followers | Onset | | 0 | 3.20 | 194, 278 |
| One key, every second | Normal | 160 ms, 360 ms, 470 ms | 0 | 2.69 | 194, 320 |
| The same | Onset | 180 ms, 1.86 s, 5.33 s | 0 | 2.22 | 238, 401 |
| 96 a node and second, with a turn of 2 s | Normal | 150 ms, 350 ms, 520 ms | 0 | 3.65 | 305, 542 |
| The same | Onset | 150 ms, 2.41 s, 7.42 s | 0 | 3.50 | 359, 620 |

At the onset, a tenth of the followers are on blocked nodes. They cannot notice that before a heartbeat is overdue, so no design with heartbeats 2 s apart keeps p99 under 1 s in those 10 s.
If all 5,000 writes a second went to keys drawn like the reads, a node would need more reads than its budget of 200 a second. That was not run at this size.

## Real processes

`TestMeasureWatchCost` lets each app first poll a key of 1 KiB once a second, and then follow it, over loopback. It counts the CPU time of all nodes beyond that of an idle cluster. Other jobs kept the machine's 32 cores busy.

| Nodes, and apps on each | Protocol | A poll | A delivery | Ratio |
|---|---|---|---|---|
| 1, 10,000 | HTTP/1.1 | 68 µs | 17 µs | 4.0 |
| 1, 10,000 | HTTP/1.1 with TLS | 53 µs | 17 µs | 3.0 |
| 1, 9,300 | HTTP/2 | 270 µs | 39 µs | 6.9 |
| 3, 490 | HTTP/1.1 | 143 µs | 24 µs | 5.9 |
| 16, 490 (eight runs) | HTTP/1.1 | 136 to 173 µs | 16 to 26 µs | 5.7 to 10.2 |
| 64, 150 | HTTP/1.1 | 145 µs | 27 µs | 5.5 |

The target is a ratio of 10, and it is missed. In a profile of 16 nodes, the one `sendto` of each delivery takes 49% of the time, and two thirds of that is the receiver's side of loopback.
The listener and the stream add 8%, and the rest is mostly polls, barriers and wake-ups, which do not grow with the followers. A delivery allocates nothing.

I expected heartbeats that go with the results of a poll, instead of a timer, to save wake-ups. In alternating runs, 16 nodes with idle followers took 1.69, 1.26 and 2.06 s in 10 s, against 1.94, 1.85 and 1.93 s.
That is within the noise. The change stays, because each heartbeat then has the newest proof.

| Idle followers of five keys | Live memory of each | Resident size of the node |
|---|---|---|
| 10,000, HTTP/1.1 | Not profiled | 110 MiB |
| 10,000, HTTP/1.1 with TLS | 12 KB | 247 MiB |
| 9,300, HTTP/2 with a connection each | 29 KB of heap and 21 KB of stacks | 647 MiB |

A limit of 20,000 open files kept the runs below the target of 20,000 followers in 1 GiB, so the first two had a `memory_limit` of 512 MiB. HTTP/2 misses the target: net/http keeps three goroutines and
several buffers for each stream with its connection. So the pool counts each connection's memory, and admits 9,362 of those in 1 GiB. A second HTTP/2 server for streams alone would reach the figure of TLS, but it would
have to inspect the first request of every connection, on the path of all browsers' reads.

## Checks

Ten mutations of the protocol each failed a test. They included a first state from the cache, a proof dated at its answer's arrival, a change during a read, a missing first position, and a claim without the history.
The seeds found six of the eight that give a wrong answer; scripts found all.

A flood of watches first seemed to break A8, with 1.65 on 128 real nodes and 1.77 on 64. The scenario's sweep of all keys had added 70% to the reads. With a small sweep, 40 nodes had 1.14.
Tying the budget of first reads to the forwarding budget lowered the simulated ratio on 20 nodes from 1.13 to 0.98, and was not kept.
