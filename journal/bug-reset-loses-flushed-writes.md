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
The command now [lists that and refuses](bug-reset-acts-before-its-loss-is-known.md) until the operator accepts it.

**No fix keeps every write.** Take two runs that differ only in one small write, which the members acknowledge without a message to another node, and then lose all members. The other nodes have the same disks and messages in both, so the reset gives both the same value.
Syncing each write outside the group would only make the group larger. A fix can merely shorten the loss, to the last flush or the last rotation.

**An attempt at that.** The commit "Keep a sealed state for a reset until the next rotation" lets the previous members keep their state, whose pages already stay that long. A simulated loss of all members then kept a key from before the last rotation.
It was removed. The mean disk use in the four cases of `TestDiskUseLevelsOff` was 351, 602, 346 and 570 kB, against limits of 220, 435, 220 and 435 kB. Each kept state also stays in memory, which the limit of results does not count.
Three tests of resets failed too, which was not traced: `TestResetInstallsASourceWithTheDigestOfAnEarlierFormat`, `TestResetCanBeRepeatedAfterItsSourceIsLost` and `TestResetKeepsThePageOfASurvivorThatMissedItsRewrite`.
Keeping only the page table, on the disks of a few nodes, would cost less. That needs a new record and a reset without recent writes or results, and was not built.

**Tests.** `TestResetKeepsThePageOfASurvivorThatMissedItsRewrite`, and the expected failure `TestResetWithoutSurvivorsKeepsFlushedWrites`.
