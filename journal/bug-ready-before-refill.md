# `/readyz` answered 200 before the refill of an empty disk had started

**Found by** the independent test of storage: `disks/ready_before_refill_has_started`, also with `--low-disk`.

**Symptom.** An emptied node that started without a network, or on a low disk, was ready with as few as 0 of 1,000 values.

**Cause.** Three rounds without progress meant that the remaining copies were unreachable, whatever had made the rounds fail.

**Fix.** A round counts only if the system shard answers after it and the disk accepts copies. Any other round resets the count. Requiring an answer from the
refilled shard instead would keep every emptied node out of service while one shard is lost.

**Cost.** An emptied node on a low disk is not ready until it has space.

**Test.** `TestEmptyDiskIsNotReadyWhileItsOwnFaultStopsTheRefill` in `internal/sim`.
