# Refused and repeated writes kept their copies

**Found by** an independent test of liveness. In `liveness/refused_writes_during_restore_fill_disks`, refused writes filled the disks in 8 s,
and the restore failed. Its report named repeated write IDs and full shards as leads.

**Cause.** Each attempt stores its value before it proposes. Unless the state machine stored or superseded that reference, only the watermark collected it.

**Fix.** A duplicate of a rejected proposal may still commit, so a value stays until its write ID has a result or has expired. It is then deleted unless
its key refers to it. The leader checks that for each write, and a coordinator without a result asks a member until the ID is settled.
For a minute after a shard was full or closed, a coordinator asks it before it stores a value. Cancelling the ID was rejected, because the client may repeat it.

**Cost.** One barrier for each such write. A node watches 4,096 values, in memory. The watermark collects the rest, and the values of a failed import.

**Tests.** `TestRepeatedWriteKeepsOneValue`, `TestDuplicateProposalKeepsItsStoredValue`, `TestValueOfAnUnansweredProposalStaysUntilItsWriteIsSettled`
and `TestClosedShardStoresOneRefusedValueUntilItsIDExpires` in `internal/sim`.
