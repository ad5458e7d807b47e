# `ok-to-stop` approved the node that had the only copies

**Found by** the independent test of the operator's tools: `tools-ok-to-stop-ignores-uncounted-pages`.

**Symptom.** One node grew to three while relocation was paused. `status --check` and `ok-to-stop 0` exited with 0, and a new disk for node 0 lost every value.

**Cause.** A node change makes every page uncounted, and the check took such a page as fully replicated. A pause also stopped the counting.

**Fix.** The check fails while a page is uncounted, unless it is for a node that is already unreachable. Leaders keep counting during a pause.

**Cost.** After a join, an absence or a removal, `status --check` exits with 1 and `ok-to-stop` waits until the count ends. A shard counts at least 16 pages a second.

**Tests.** `TestUncountedPagesDoNotPassAsReplicated` in `internal/contract/adminapi`, and `TestCopiesAreCountedDuringAPause` in `internal/sim`.
