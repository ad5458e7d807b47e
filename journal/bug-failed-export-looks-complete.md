# A failed export looked complete

KB23, reasoned in [import.md](import.md), and reproduced by an independent test of the bulk commands (`bulk/failed_export_looks_complete`).
`export | import -` stored 256 of 3,000 keys and exited with 0, because the output of a failed export ended after a whole line.

A failed export now ends with a line that is not JSON, which `import` refuses even with `--rejected`. A killed process cannot write it, so the export also withholds the
closing brace of its latest line. One that is killed before its first key leaves empty output. A final line for a success would cover that too, but would break every program that reads exports.

It costs one copy of each page. `TestImportRefusesOutputOfFailedExport` and `TestStreamIsMalformedUntilFinished` show it.

## A cut at the end of an inner line

An independent test of the clients (`killed-export-is-imported`) found that fix incomplete. The kernel cuts a long write at a multiple of 4 KiB, after a kill at a full pipe or on a full disk,
and that can be the end of any line. The export now writes at most 4 KiB at a time, which a pipe takes whole, and ends each write inside a line. After a partial write to a file, it removes up to two bytes.
That costs a system call for each 4 KiB. `TestStreamIsMalformedAfterAKillAtAFullPipe` and `TestStreamIsMalformedOnAFullDisk` show it.

## Empty output, and a power loss

Both equal the complete export of fewer keys. A process can be killed before it writes anything, so `import` now refuses an input of 0 bytes (`TestExportThatIsKilledBeforeItsFirstKeyIsRefused`).
That also [refuses the complete export of no keys](bug-empty-export-is-refused.md).

In a regular file, the export writes `!` for its first byte, and corrects it after a sync at the end (`TestUnfinishedFileIsRefusedAfterACutAtTheEndOfALine`). That costs two syncs, and a reader of the growing file sees that byte.

**Limit.** A file that is opened for appending, or written by another program, cannot be marked. Its cut equals the output of `head`, so a mark within the lines would refuse every filtered export.
