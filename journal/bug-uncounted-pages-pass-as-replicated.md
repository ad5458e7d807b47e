# `ok-to-stop` approved the node that had the only copies

**Found by** the independent test of the operator's tools: `tools-ok-to-stop-ignores-uncounted-pages` and `test2-tools-ok-to-stop-approves-unreachable-holder`.

**Symptom.** One node grew to three while relocation was paused. `status --check` and `ok-to-stop 0` exited with 0, and a new disk for node 0 lost every value.

**Cause.** A node change makes every page uncounted, and the check took such a page as fully replicated. A pause also stopped the counting.

**Fix.** The check fails while a page is uncounted. Leaders keep counting during a pause. `node replace` at the old address waits while the count advances.
The pages of a lost node that had the only copies are never counted, so its replacement needs `--accept-data-loss`, which does not apply to a running node.

**Failed attempt.** The first fix exempted a node that is already unreachable. But a partition of 10 epochs makes a node absent, which drops every count: the holder of the only copies was approved again.
A page's last count cannot replace the new one, because it includes copies on nodes that have left since.

**Cost.** After a join, an absence or a removal, `status --check` exits with 1 and `ok-to-stop` and `node replace` wait until the count ends. A shard counts at least 16 pages a second.

**Tests.** `TestUncountedPagesDoNotPassAsReplicated` in `internal/contract/adminapi`, `TestReplacementNeedsCountedCopiesOrAnAcceptedLoss` in `internal/cli/manage`, and `TestCopiesAreCountedDuringAPause` in `internal/sim`.
