# A restart lost the deletions of a full cluster

**Found by** the independent test of full disks: `check-space-restart-loses-deletions-of-full-cluster`.

**Symptom.** After 130 MiB of deletes on full disks and a rolling restart, the disks stayed full in 2 of 4 runs. A full cluster cannot relocate, so no watermark collected the copies.

**Cause.** A node stored a deletion only while its free space was below the reserve, but a full disk is often just above it. A sweep above the reserve also
dropped stored deletions whose notices were still waiting or in transit.

**Fix.** A node stores deletions while under 4 times the reserve is free, and drops each only after its delivery. Storing all deletions was rejected: it adds a synced write to every overwrite.

**Cost.** That write on nearly full disks, and about 4 MB of memory at the limit of 65,536 deletions. A sender with more free space still loses its deletions at a restart, and leaves them to the watermark.

**Test.** `TestNearlyFullNodeKeepsADeletionUntilItIsConfirmed` in `internal/protocol/pstore`.
