# A drain stopped rotation if a remaining node was nearly full and in no group

**Found by** an independent test of [an earlier fix](bug-small-cluster-stops-rotating.md) (KB67): `check3-nodes-drain-with-full-non-member-stops-rotation`.

**Symptom.** One of 4 nodes had 48 MiB free. After the drain of another began, no group rotated in 110 s.

**Cause.** The successor needed every active node, but the probe told only the members so. The full node declined.

**Fix.** The probe tells every active node, and carries the size of the state. A node counts those sizes for the shards that it does not hold, because all may rotate to it at once.

**Cost.** Those states on the nearly full disk.

**Test.** `TestDrainRotatesWhileARemainingNonMemberIsNearlyFull`.
