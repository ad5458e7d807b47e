# Added nodes that have never run confirm an old group

Fixed unless only a tenth of the added nodes has joined. From there on, no fix exists. **Found by** an independent test of recoveries, `fresh_witnesses_confirm_old_group`. The previous release has it too.

**Symptom.** `node add` grew 2 nodes to 12, and the first two were copied. Four nodes joined, the groups rotated, and a key was overwritten. After a power loss, the first two returned with the copies, and the other six started for the first time.
The old group served the old value, and saved a write. Both shards reported a divergence once the four returned.

**Cause.** A recovery of an outgrown group needs [witnesses](bug-founders-serve-old-values.md). A majority of them sufficed, so that blocked nodes stop nothing. A node that has never run knows no later group, but counted.

**Fix.** The majority rule covers only the witnesses that are active in the member's roster. Otherwise nine tenths must answer. Requiring all would [let one blocked node stop the cluster](bug-growth-waits-for-every-witness.md).

**Cost.** After a power loss between a sixfold `node add` and the first joins, the shards wait while over a tenth of the added nodes are down. `node recover-without` ends that wait.

**Proof for the rest.** Take two runs in which 2 nodes add 10 and lose power, and then start with 9 added nodes that have never run. In one, the tenth has never run either, and is blocked, so the cluster must serve.
In the other, it had joined and is down, and the first nodes have their disks from before that join. The 11 nodes have the same disks and messages in both.

**Tests.** `TestWitnessesThatNeverRanConfirmNoOldGroup`. `TestOldGroupIsNotConfirmedWithoutTheOnlyJoinedNode` is the expected failure.
