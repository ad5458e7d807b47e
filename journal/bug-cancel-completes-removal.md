# `node remove --cancel` made a waiting removal remove undrained nodes

**Found by** the independent test of the operator's tools: `tools-cancel-completes-removal`.

**Symptom.** The first command exited with 0, and about 60 of 15,000 values had no copy in the roster.

**Cause.** A cancelled node is draining and joining until it runs. A joining node does not count in the holder version, so that version fell, and the copy counts
from before the drain became valid again. The server removed any node that was draining.

**Fix.** The server does not remove a joining node. A cancellation, or a replacement of a draining node at its address, also writes the node's absence record, which raises the holder version.

**Cost.** The shards count their copies once more after a cancellation.

**Test.** `TestCancelledDrainIsNotRemovedAndKeepsTheHolderVersion` in `internal/server/admin`.
