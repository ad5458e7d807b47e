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

**Open: the extra bytes.** A further attempt sent no spare for 4 s for a holder that had reported its copy as received. In the simulator, a value was then sent under 20 times instead of 31.
On the busy real machine, two runs wrote 6.0 and 5.7 times the copies, and one without it 7.0, which is within the spread above. One stalled disk would also have delayed each value by 4 s, so it was not kept.
`TestImportSendsNoSpareForAHolderThatIsSyncing` is expected to fail.
