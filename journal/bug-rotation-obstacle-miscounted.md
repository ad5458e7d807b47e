# `status` missed that no group can rotate

**Found by** the independent test of the operator tools, as a lead.

**Cause.** The hint counted joining and draining nodes, and unreachable nodes outside every group, as able to join a group. It also derived the group size from them.

**Fix.** It counts only active nodes, and uses their health if the status has it.

**Test.** `TestRotationObstacleCountsOnlyNodesThatCanJoinAGroup`.
