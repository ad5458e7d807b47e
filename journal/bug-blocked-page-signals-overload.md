# Readers of a blocked page raised the overload signal

**Fixed. Found by** an independent test of [the overload signal](bug-overload-collapse.md), before its release. No read gave a wrong answer.

**Symptom.** On 64 nodes that shared 4 cores, the 16 holders of one index page were blocked. Clients read its keys 600 times a second, and newer keys 100 times. Of about 1,500 reads of the newer keys, 11 to 34 missed 2 s.

**Cause.** Reads of the page [filled the limits](bug-blocked-key-fills-read-limit.md) of most nodes, and clients repeated them. The detector compared only refusals with answers, so it reported an overload of the cluster.
A refused read of a healthy key then waited 1 s, although an immediate retry would have succeeded.

**Fix.** A node is overloaded only if reads that get an answer also occupy half of its normal read limit. By Little's law, their number is the sum of their latencies in each second.
In an overload they fill the limit, and a read of a blocked key, page or shard adds nothing. The earlier conditions still apply.

Two options were rejected without a run. A slow shard check is no evidence, because a blocked shard has one too. Timeouts of admitted reads come after 1.5 s, when the signal is already raised.

| Run, on a busy machine | Refusals with the signal | Healthy reads that missed 2 s |
|---|---|---|
| Without the fix | 1,264 | 18 of 1,530 |
| With it, three runs | 0, 0, 0 | 1 of 1,438, 0 of 1,483, 0 of 1,499 |

The one miss was not traced. The refusals themselves remain, and nodes from before the signal missed 2 reads in such a run.

**Cost.** One valid run of `overload` on 32 nodes with a fourfold burst, in a build that logged the detector's state, still raised the signal. A9 was 116%, and A7 3.3 s.
The new condition held in 1,108 of the 1,151 samples that met the earlier ones. A node that answers no read at all no longer counts as overloaded. The tenfold burst was not repeated, and the hedging model omits the condition.

**Tests.** `TestReadsOfABlockedKeySignalNoClusterOverload`, `TestSlowAnswersAndRefusalsOnAllNodesSignalAClusterOverload`, and the case `blocked keys` of `TestClusterIsOverloadedOnlyWhileMostNodesRefuseMostReads`.
