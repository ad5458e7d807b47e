# A reset lost writes from long before the fault

Fixed for a survivor that lags, and open without one. Found by an independent test of restores: `reset_loses_flushed_writes`.

**Symptom.** One member missed a rewrite of the pages, and the other 16 were lost. After `restore --shard`, 200 of 200 sampled keys had the backup's values.

**Cause.** The holders deleted a replaced page after 5 to 15 s, while the survivor's state still referred to it.

**Fix.** Every superseded object now waits in a queue on the disk, as the feed's values did. It leaves after 2 minutes, and only if its shard has established a later group since. A lost shard does not, and after a reset only the watermark collects the object.

| Option | Verdict |
|---|---|
| A fixed delay of 2 minutes | Built first. It ends before an operator has even removed the lost nodes. |
| The feed's hour for every object | A relayout would double the disk use, and the operator may still be later. |
| Wait only while a member lags | Only the leader knows that, and any node may delete. A member that was cut off just now does not lag yet. |

**Cost.** Replaced pages and relocated values stay for about two epochs, unless disk space is short. In `TestDiskUseLevelsOff` with retained values, the mean use is 410 and 417 kB, of a limit of 435 kB.

**What remains.** If no member survives, nobody has the page table, although the pages have copies. The same holds for a survivor from before a later established group.
The command now [lists that and refuses](bug-reset-acts-before-its-loss-is-known.md) until the operator accepts it. A copy of the page table outside the group would fix it up to the last flush. That was not built.

**Tests.** `TestResetKeepsThePageOfASurvivorThatMissedItsRewrite`, and the expected failure `TestResetWithoutSurvivorsKeepsFlushedWrites`.
