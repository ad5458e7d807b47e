# One read limit

**Built, and not adopted.** The commit "Merge the coordinator's read limits" has it, and "Keep the separate read limits" removes it.

## Problem

A shard's window, the node's limit and the overload detector each apply Little's law. None knows why a read is slow, so [blocked keys fill them](bug-blocked-key-fills-read-limit.md).

## Design

One type counted the reads of the node and of each shard. A member already reports after 250 ms what a slow read waits for. A read that waited for a page or a value moved to a pool of 16,
and further reads of a pending key started there. That replaced the provisional limit and its shard check.

The detector still needed its share of answered reads, because the distinct keys of a blocked page fill the limit until their reports arrive. So the code did not shrink.

## Results

`TestReadsOfABlockedKeyLeaveTheirShardsWindowOnCongestedNodes` passed, as did 32 other simulator tests of floods, blocks and overloads. In the model, removing the provisional limit left a flood's misses about equal.
Blocked phones at 65% load missed 4,359 reads instead of about 700, on one seed.

`overload` ran with a last burst of four times the capacity, on 64 nodes, with both versions at once:

| Seed | Separate limits: capacity; A9; worst 2 s of the last burst | Merged |
|---|---|---|
| 1 | 1,919; 105%; 2,834 | 1,896; 105%; 2,980, invalid |
| 2 | 3,074; 84%; 506, invalid | 2,882; 114%; under 20, invalid |
| 3 | 1,868; 136%; 1,324 | 3,620; 86%; about 20, invalid |

The merged limit has no valid run, and seed 3 compares different loads. Seed 2 suggests a worse onset, as did [an earlier run](shared-processors.md#each-mechanism-alone) without the provisional limit.
The bug that it fixes costs only a retry on another node. Runs at equal fixed rates should decide, perhaps with the provisional limit restored.
