# An import on saturated disks wrote ten times its data, and did not finish

KB63, observed in [forwarding-budget.md](forwarding-budget.md), whose remedy was never tried on an import. It still occurred: 24 real nodes on one busy machine imported
24 values of 1 MiB, while strace delayed every sync. The table has one run of each, and the bytes written as a multiple of 16 copies. Without a delay, that is 1.7.

| | Syncs of 400 ms | Syncs of 1 s |
|---|---|---|
| Before | 4.9, in 41 s | 10.8, fails after 129 s |
| A timeout of 10 s instead of 3 s for each value | 4.3, in 42 s | 12.8, not finished after 150 s |
| Also, holders pass a copy on before its sync, and a repeated request joins that sync | 2.5, in 36 s | 5.6, in 89 s |
| **Chosen:** also 10 s for each page and swap | not run | 3.0, in 57 s |

There were two causes. A hedge made a slow holder write its copy again. And after any step timed out, the client's retry stored every value again, which slowed the disks further.
An import now also deletes the values that it stored before another put failed.

Slow holders still cause spare copies, which are deleted afterwards. An import whose shard or holders stop midway now reports that after 10 s instead of 3 s.

`TestImportWaitsForSaturatedHolders` fails with the earlier timeout.

Two later runs with syncs of 1 s finished in 84 and 95 s, but wrote 4.9 and 4.1 times the copies. So the import finishes, and the factor of 3.0 was the best case.

## The extra bytes

A further attempt sent no spare for 4 s for a holder that had reported its copy as received. In the simulator, a value was then sent under 20 times instead of 31.
On the busy real machine, two runs wrote 6.0 and 5.7 times the copies, and one without it 7.0, which is within the spread above. One stalled disk would also have delayed each value by 4 s, so it was not kept.

A trace of `kb63_import_on_slow_disks` then counted the copies that holders wrote. It showed three causes:

| Cause | Fix |
|---|---|
| Each round sent spares for all holders that were still syncing, so nearly every put reached all 24 nodes. | Such a holder gets a spare only after twice the time that half of the copies took, or 3/4 of the timeout. One stalled disk therefore delays little. |
| A put ended at 13 copies, and deleted the late ones. A repair then added them again. | Except for a client's write, the put waits for them until that same time. |
| In the first burst, holders take over the 10 s of a put. It then deletes its copies, and the client's retry writes them again. | **Open.** A longer timeout would exceed the 15 s of the request. |

One run each, on a machine with a load average of 90 to 160 on 18 cores:

| | Copies written | Bytes, as a multiple of 384 copies | Seconds |
|---|---|---|---|
| No delay, now with doublewrite files | 384 | 2.75 | 3 |
| Syncs of 1 s, before | 888 | 7.8 | 113 |
| The first fix, with half of the timeout | 938 | 7.8 | 149 |
| Both fixes | 682 | 6.0 | 144 |

**Cost.** If over half of a value's holders hang at once, their spares start after 3 s instead of about 1 s, and after 7.5 s in an import.

**Tests.** `TestImportSendsNoSpareForAHolderThatIsSyncing`, `TestHoldersWithHungSyncsGetSpares`, and the expected failure `TestImportKeepsCopiesThatTakeElevenSeconds`.
