# A slow commit repeated each step of the write ID floor

**Found by** `TestWriteIsSavedWhileEverySyncIsVerySlow`, once an unrelated change had shifted its random numbers. It passed only on its original sequence, and failed on each of four others.

**Cause.** The leader proposed a step on every tick until one was applied. With syncs of 1.5 s, that was 30 entries in two batches, and a write that queued behind both timed out.

**Fix.** A leader repeats a step only after a whole step's interval.

**Test.** `TestSlowCommitDoesNotRepeatAStepOfTheWriteIDFloor`, in which an idle shard appended 48 entries instead of at most 4.
