# The release review

A model that wrote none of the code read commit `46bfb58` against the libraries and standards that it relies on, and against
the style guide. It found no wrong answer and no data loss. It found two faults of availability and three smaller ones. Each
has a regression test.

## What was compared

| Code | Source | Result |
|---|---|---|
| `tstore` | raft 3.7.0: `AsyncStorageWrites`, `Ready`, `Step`, `restore`, `MemoryStorage` | Matches. Appends stay in order, and responses wait for all earlier syncs. Storage is updated before `MsgStorageAppendResp`. `Advance` is never called. The dropped `Context` serves only ReadIndex and leadership transfer, which are unused. |
| `storage` | Pebble 2.1.7: `WriteOptions`, `SingleDelete`, log close and replay, the compaction scheduler | Matches. Closing a log syncs it, so one sync covers the earlier batches. Open flushes what it replays. Each sequence key is set once. The scheduler's constructor is meant for tests: check it at each upgrade. |
| Sessions of `transport` | RFC 9001, section 6.6 and appendix B, in quotations | Within the limits. A key seals under 2^32 blocks, nonces differ by sender, and a challenge derives one key. Failed decryptions are not counted; their limit is 2^57 at this datagram size. Finding 4. |
| Sockets of `transport` | Experiments on Linux in a network namespace | Datagrams fit an MTU of 1,500, and reassembly is bounded. Finding 1. |
| `httpapi` | RFC 9110, sections 8.8.3 and 13.2, in quotations; the body stream and `PeekAll` of fasthttp 1.80 | Comparison and precedence match. 13 unusual forms of a failing precondition gave 400 or 412 on both HTTP/1.1 adapters. A creating `PUT` gets 200 and not 201, which is now documented. |
| `lab/firewall` | `Conn.Flush` of nftables 0.3.0, and an experiment | Finding 5. |

## Findings

### 1. Hosts that are down filled the UDP send buffer

Linux queues up to `unres_qlen_bytes` (208 KiB) for each neighbor that does not answer ARP, and charges it to the sending socket.
A node had one socket, so a few powered-off hosts of its subnet made sends to healthy peers fail. Killed processes and
firewall rules cannot show this, because those hosts still answer ARP.

The experiment sent 1,000 bytes to each peer every 10 ms for 6 s, and one healthy peer answered. The table counts that peer's
messages out of 600, in three runs.

| Requested buffer | Hosts down | One socket | Two sockets |
|---|---|---|---|
| 208 KiB | 4 | 128 to 134 | 600 |
| 208 KiB | 8, which get only hellos | 275 to 279 | 600 |
| 208 KiB | 8 | 67 to 68 | 335 to 336 |
| 4 MiB | 48 | 195 to 196 | 600 |

Silent peers now use a second socket on the same port (`transport/unresponsive_peers.go`). A larger buffer alone only raises the
number of hosts. A rate limit for silent peers was not built, because it would also drop messages to a flooded peer. Two limits remain:

- The first 250 ms of traffic to a silent peer use the main socket. Here the hosts had no ARP entry, which is the likely cause of
  the third row. A host that has just gone down still has an entry during that time.
- While the second socket is full, a healthy peer that does not answer gets only two datagrams a second for certain. The first
  version of the experiment had no answers, and showed little gain: 139 against 103.

The cost of the second socket at saturation was not measured.

### 2. Tokens could fill the catalog completely

The catalog then refused every new record, including the one that a node with a new disk commits before it becomes ready. New
tokens now stop 2 MiB below the limit. The proposer checks this, so the state machine is unchanged. Tombstones still stay forever.
`token create` refuses with "the catalog is full", and `docs/tokens.md` has the remedy.

### 3. The restore of a shard checked the clock too late

It refused a clock over 5 s ahead only after the irreversible reset and the whole import. It now also checks first. The two kinds
of restore keep different bounds. A cluster's sets its write ID floor before the imports, from the earlier clock. A shard's
sets it after them, from the later clock, so there a lead delays every writer.

### 4. A session at its send limit answered no ping

Streams to that node failed until it had a message of its own to send. A ping now starts a new handshake.

### 5. The harness could not block every node at full scale

An nftables transaction must fit the netlink send buffer, and 4,095 blocks failed with `EMSGSIZE`. The buffer is now 4 MiB.

## Structure

- A read and a write can each be followed from `httpapi` through `coordinator` to `tstore` and `pstore`. One step of a read, the
  check for a restore, was in another file, and is now in `handleRead`. A test enforces the direction of imports, though it orders
  the packages above `core` only partly. No file but the generated one had over 300 lines.
- Of 99 pairs of similar lines, one was repeated logic worth sharing: the simulator's weight loops, now `actionTable`. Seeds 1 to 20
  keep their traces. Nearly all others are declarations, imports and test setup. Two heaps and two restart switches share only a shape.
- Two unused functions and two unused constants are deleted.
- `IsLayoutFrozen` is off because it removes the protection against an insider; the harness's control needs it.
  `AllowPlaintextTokens` is off because the network could read tokens; a proxy that terminates TLS needs it. Their comments now say so.
- "Seat" and a few everyday phrases are replaced. The JSON field `zone_seat_limit` of `shiftkv plan` keeps its name. Many short
  methods are a verb alone, with the receiver as the noun, and were not renamed.

## Large budgets of recent

Seeds from 10^12 draw budgets of 512 bytes to 64 KiB, and need no flush. Of the first 6,000, four failed for lack of a relocation.
All four had 24 keys, and their oldest placements reached 9 to 18 s in periods of 29 to 40 s: every value was overwritten before
it was due. So the new workload was at fault. With four times the keys and the same limits, 6,000 seeds passed, with 2.5 million operations.

## Not reviewed

- Apart from the scans for duplicates, dead code and vocabulary: both clients, `rpc`, `wire`, `placement`, `config`, gossip,
  `tstore/mirror.go`, TLS and admission in `httpapi`, and most of `maintenance`, `history`, `operations`, `node`, `cli` and `lab`.
- The kernel's source and the full RFCs were not opened. The advice on the neighbor table in `docs/transport.md` is untested.
- A message is at most 64 MiB, and nothing bounds a shard's page table. A state above that size could not be copied to a
  successor. `shiftkv plan` warns from 16 MiB. This was read, not tested.

## Second review: `46bfb58` to `7906a5b`

Another model that wrote none of these changes read them, and found no data loss, wrong answer or panic. Its findings all
concern the client's window (`95eb37e`), and were open at `7906a5b`. The numbers come from the client tests' scripted nodes.

| Finding | Experiment | `46bfb58` | `7906a5b` |
|---|---|---|---|
| The harness's attacker uses the Go client, so the window throttles its floods. | Requests that arrive in 8 s, at 1,000 reads/s with half refused: at one node, and at 40 | 1,031 and 8,373 | 549 and 733 |
| Fast failures lower the base latency, so later answers count as congestion. | Reads answered in the 20 s after a brief outage, at a latency of 300 ms | 4,000 | 317 |
| A write that has waited for a slot is not sent with under 500 ms left. | Of 100 concurrent writes with that timeout, those saved by nodes that answer in 5 ms | 100 | 32 |
| Reads of a shard that is down hold slots until the breakers open. | Of 1,200 reads of other shards, those over 200 ms, with a quarter of the keys down | 0 | 34 to 37 |

`d096a18` fixes the first three. The fourth is open.

These parts were read without a finding:

- Table files flush before `Sync`, `SyncData`, `SyncTo` and `Close`, which covers Pebble's `syncingFile` and `fileBufferedWritable`.
- A seed keeps 112 random bits, and all of it keys the generator that draws the holders.
- A coordinator's own relay uses the same batcher, so a read never joins a request that was sent.
- The client releases every slot, and reports a write as failed only if no attempt can take effect.
- The changes to `tstore`, `rpc` and `transport`. The 7 new pairs of similar lines are declarations and test boilerplate.

| Changed test | Verdict |
|---|---|
| `TestSlowNodeWaitsLongerBeforeItSuspects` | As strict for a node that becomes slow: it has the same limits, and fails with a constant loss timeout. The old form fails, because a node that is slow from its start now counts as distant, which has its own test. |
| Read deadline from the scheduled time | As strict: misses were already measured from that time. |
| Flood concurrency | Unchanged up to 128 generators. Above that it is weaker, at the documented 128 reads in progress. |
| `full-scale.yaml`, `probing.yaml` | Stricter attacks and gates. The first also gains a ramp of 45 s and a longer preload. |
| Simulator seeds from 10^12 | They need no flush. Earlier seeds keep their conditions. |
| The other modified tests | Additions, renames and changes of API. |

Not reviewed: the non-test changes to `operations`, `node`, `cli`, `adminapi`, `config`, `placement` and `cmd`. The new level sizes
of Pebble were not tested.
