# A cancelled removal made other removals wait

**Found by** an independent test of the core, `cancelled_removal_blocks_other_removals`.

**Symptom.** All holders of a value were down, and the removal of one of them was cancelled. The removal of a node that never held that value then did not end.

**Cause.** A cancelled node stays draining until it runs and joins, and [`IsDrained`](bug-small-cluster-stops-rotating.md) required a repair of every object that lists a draining node.

**Fix.** It requires that only for the nodes that are leaving. The cancelled node's copy still counts towards no majority. A new removal of that node raises the holder set's version, so no earlier result applies to it.

**Test.** `TestNodeWhoseRemovalWasCancelledNeedsNoRepair`.
