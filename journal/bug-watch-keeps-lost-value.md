# A watch keeps a value that a waiver has lost

**Found by** an independent test of recoveries, `watch_keeps_lost_value`. A watch had delivered a write that `node recover-without` then lost. It reported `disconnected` for all its keys until that key was written again. It never reported `current` falsely.

**Cause.** A watch never returns to a lower version of a key. A [generation switch](generation-switch.md) raises the shard's counter, but not the versions of its keys.

**Open.** New versions for all keys would rewrite every page, and fail every conditional write. A watch that accepts a lower version needs the shard's generation in its protocol, and breaks the order that its users rely on. The runbook says to restart watches.

**Test.** `TestWaiverGivesAKeyAVersionAboveItsLostOne` is the expected failure. It checks the cause in the simulator, without a client.
