# The scrubber omitted IDENTITY, SYNCED and DOUBLEWRITE

**Found by** an independent test of [the scrubber](bug-approval-counts-damaged-copies.md).

**Symptom.** Four bytes of one of these files changed on two of three nodes, without a new modification time. `status --check` and `ok-to-stop` exited with 0. After a kill, both nodes exited with 78.
The same damage to the log or the manifest is detected.

**Cause.** The scrubber covered only the files of the inventory. The other four were read only after a change of their modification time.

**Fix.** Each pass compares them with the checksums of their writes. If one differs, the writer syncs the log and writes all four again, with the steps of a stop and a start.
Ending the node, as for the manifest, was not chosen: the process still has everything that these files hold, and two such nodes of three would exceed k.

An independent test of this fix found a fifth file: Pebble's OPTIONS has no checksum, and its damage failed the start. Pebble only compares options in it that never change here, so it now reads it as empty.

**Cost.** Each pass also reads both doublewrite files. A repair delays the writes by about ten syncs.

**Tests.** `TestScrubReplacesADamagedSmallFile` and `TestDamagedOptionsFileDoesNotFailTheStart`.
