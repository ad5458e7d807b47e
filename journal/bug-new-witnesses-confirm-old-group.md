# Added nodes that have never run confirm an old group

**Open. Found by** an independent test of recoveries, `fresh_witnesses_confirm_old_group`. The previous release has it too.

**Symptom.** `node add` grew 2 nodes to 12, and the first two were copied. Four nodes joined, the groups rotated, and a key was overwritten. After a power loss, the first two returned with the copies, and the other six started for the first time.
The old group served the old value, and saved a write. Both shards reported a divergence once the four returned.

**Cause.** A recovery of an outgrown group needs [witnesses](bug-founders-serve-old-values.md). A majority of them suffices, so that blocked nodes stop nothing. A node that has never run knows no later group, but counts.

**Options, untested.** Requiring every witness lets one absent node stop a growing cluster after a power loss. Sparing only 10% of the roster would narrow the case.

**Test.** `TestWitnessesThatNeverRanConfirmNoOldGroup` is the expected failure. It also checks that the shard is unavailable until the six start.
