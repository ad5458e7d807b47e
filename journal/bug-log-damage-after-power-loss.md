# Log damage in the last second before a power loss is undetected (open)

**Found by** a review of the [fix for damaged logs](bug-damaged-log-opens-silently.md) (KB13). The store opens without acknowledged batches. The node then has an old disk, which the protocol tolerates only within k.

**Cause.** `SYNCED` is synced up to 1 s after the log. After a power loss, damage to later batches looks like a torn write.

**Fix.** None was attempted. Syncing the file before each acknowledgement would close the gap, with a second, sequential fsync in every commit.

**Test.** Expected failure: `TestDamageToTheLastBatchBeforeAPowerLossIsDetected`.
