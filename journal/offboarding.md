# Offboarding

[offboarding-decisions.md](offboarding-decisions.md) later changed the order of the steps, and replicated the audit log. The steps are now
[committed in batches](#steps-in-batches).

The problem: a departing operator may have every token, every node key and every disk. The cutoff of the threat model
exists only once none of those works, and the cluster must serve meanwhile.

All figures are single runs on 8 cores of an AMD EPYC virtual machine, at the lowest priority and shared with other work. The
load was 4 readers and 4 writers on 2,000 keys of 1 KB, through the Go client, with a 2 s limit on each read. The rejected
options were reasoned about, not built.

## Which tokens a person knows

| Option | Verdict |
|---|---|
| Store the issuer's name, and follow names transitively at revocation | Has a hole: create token A, use it to create B, revoke A, and B has no link left. |
| Store the whole chain of holders in each token | Chosen. Revocation is one pass, and needs no intermediate token to exist. |

The operator who offboards may hold a token that the departing person issued, and every token descends from the first one. So
a revocation can replace the caller's token in the same commit. An administrator can use that to shed their own name before
leaving. No rule prevents it, so `offboard` lists the remaining administrators, and the audit log has the replacement.

Running variants of the token file showed that two spellings of a name (NFC and NFD, or a no-break space) were two people,
which would have spared a token. Names now compare in NFKC and without case.

The client generates secrets and sends hashes. A retry after a lost response is then idempotent, and no node sees the secret
before its first use.

## Replacing node keys

| Option | Verdict |
|---|---|
| The CLI calls each node's administration listener | Those bind to loopback, and a node that is down is forgotten. |
| A time in the settings: replace keys older than it | Depends on clocks, and does not show who is done. |
| Pending steps in each roster entry, two steps: publish, then switch | A node that restarts while the others switch has only their old keys, and can authenticate nobody. |
| Three steps with a barrier: publish, save everyone's keys, switch | Chosen. |

The barrier opens after 20 s without progress, so that one dead node cannot keep all old keys valid. The price is that such a
node needs an exported cluster file. Letting it fetch a roster that the old keys sign would automate that, but those are the
keys that the person has.

Each attempt to publish generates a new key, because a `node.key.next` from an earlier attempt may be in the person's copy.

Every step is a conditional update of the whole catalog, or it could undo a concurrent drain or removal. Nodes spread their
attempts over 30 ms times the number that are due. That takes three commits a node, one at a time. At 4,096 nodes it should
take several minutes or more; it has not been measured.

| Run | Time | Reads, missed | Slowest read |
|---|---|---|---|
| 24 nodes, all up | 23 s for the keys, 46 s for `offboard` | 13,640, 0 (with growing and shrinking) | 331 ms |
| 20 nodes, three killed for 4 s each, one of them wiped | 15 s for the keys | 9,229, 0 (with a rolling restart) | 149 ms |
| 8 nodes, one down throughout, 40,000 tokens created and revoked | 46 s for 7 keys, 98 s for `offboard`, exit code 2 | 38,594, 0 | 782 ms |

In the last run the stale node stayed unready with its old cluster file. With an exported one it replaced its key 4 s after
its start.

## The audit log

Data shards are publicly readable, and the catalog is copied to every node and never shrinks, so neither can hold a log. It is
a synced file on the node that served the action, which the CLI merges. It is therefore neither complete from one node nor
proof against an operator with root. Shipping the node's log covers both.

## Steps in batches

On 256 idle nodes, 104 had a new key after 88 s, and 2 with 10% blocked. Reading the code and timing its parts gave four causes.

| Cause | Cost at 4,096 nodes | Change | After it |
|---|---|---|---|
| Each step was a change of the catalog that conflicted with all others. | 12,288 commits at 2 to 7 a second: at least 29 minutes (calculated) | A collector commits the steps of all nodes, twice a second. | See the runs below |
| Every node decoded the roster and sorted its ring after each change. | 10.6 ms a change, and 38 ms at 16,384 nodes | A merge updates only what changed. | A key 0.56 ms, an absence 7 µs, a token 2 µs |
| Every attempt of two steps parsed and encoded the cluster file, since the roster had changed again. | 0.35 s, and a heap of 187 MiB in a node that may have 256 | One rewrite for the three steps, and debounced ones. It encodes in parts, and parses only a file that someone else wrote. | 0.3 s, and a heap of 19 MiB |
| Each answer to gossip scanned the whole catalog. | Not timed alone | A log of the last changed keys | Included above |

The times are from `BenchmarkMerge` on a busy machine, and "before" is its drain, which still rebuilds the roster. The cluster file is a possible cause of the
machine that an offboarding nearly saturated, because `shiftkv dev` also makes all nodes share it under one lock. That was not profiled.

A changed key still copies the list of nodes once for each merge, because other goroutines hold snapshots of it. A persistent tree would avoid that, for a change of every user of the
roster. At two merges a second the copy takes 0.1% of a core. The system shard's members still scan their records for each read of the catalog.

| Option for the commits | Verdict |
|---|---|
| Each node commits, conditional only on its own entry | No conflicts between nodes, but 200 commits a second starve an administrator's conditional change. It also needs a new rule in the state machine. |
| The leader merges the commands in its queue | The same rule, in the code that all shards share. |
| One step instead of three, relying on retired keys | Every restart during a replacement would depend on the fallback. |
| **Any node collects, and all choose the system shard's first member that answers** | Chosen. The commit is an ordinary conditional change, so a second collector costs only a retry. |

Each step still starts with a linearizable read, so the argument for crashes is unchanged. A barrier used to wait as long as any straggler made progress. Flooded
nodes make slow progress for minutes, so it now also has a deadline. The steps moved into the protocol code, and the simulator runs them.

| Run, with 10% of the nodes blocked or flooded | Time for the keys of the others | Catalog changes | Reads, missed | Slowest read |
|---|---|---|---|---|
| 128 simulated nodes | 56 s | 28 | 6,496, 0 | 173 ms |
| 1,024 simulated nodes | 92 s | 100 | 84,824, 0 | 417 ms |
| 4,096 simulated nodes | 157 s | 229 | 578,859, 0 | 664 ms |
| 30 processes, 3 of them stopped, on a busy machine | 47 s | not counted | 17,470, 0 | 349 ms |
| 256 processes, 25 of them stopped | 60 s | not counted | 406,520, 0 | 167 ms |

40 s of each run are the two barriers' wait for the blocked nodes. `TestKeysAreReplacedUnderAttack` is the simulation. It has one read a second for each node, and no
handshakes or files. A switch of keys costs each pair of nodes one handshake, so the switches are spread over 30 ms a node, up to a minute.

The 256 processes ran `offboard` once, under 4,000 operations a second, and used 5.2 cores during it instead of 4.3. With the earlier code, no node had a new key after 81 s.
Other work loaded the machine during that run, so its latencies are no comparison. It did not reproduce the saturation: the nodes used 4.6 cores before and during it.

Joins use the same collector. 48 nodes beside 16, in alternating runs on a busy machine:

| | Time, s | CPU of the new nodes, s |
|---|---|---|
| Before | 9.9, 9.8, 10.2 | 7.9, 8.5, 8.5 |
| In batches | 4.2, 3.7, 3.7 | 2.8, 2.7, 2.9 |

A node that corrects its own address still commits alone, so a change of all addresses takes 30 ms a node or more.

Two mistakes reached the simulator's other tests. The incremental holder set divided by zero once every node was absent, which a comparison with a rebuild cannot find when both
share that code. And simulated nodes that join by themselves broke the scripts that commit joins in a chosen order, so a test now asks for it.
