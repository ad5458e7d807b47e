# An import looked complete without its keys

Fixed. Found by an independent test of imports, except for the last two rows, which the manual stated.

| How it showed | Fix | Test |
|---|---|---|
| A delayed request of a killed import stored old values. The next import skipped those keys, and exited with 0. | It [fails](jobs.md#a-killed-imports-delayed-request), and names the earlier import. | `TestImportFailsIfAKilledOneHasStoredItsSkippedKeys` |
| The checkpoint of a missing file gave its start to a later file, whose keys were skipped. | It is refused once the file has changed. Discarding it was rejected: the later file may be the old one, and would then overwrite the writes in between. | `TestCheckpointOfAMissingFileIsRefusedOnceItExists` |
| With `--rejected`, a killed export was one bad line. | A malformed last line without a line ending always fails the import. | `TestTruncatedInputIsNoRejectedLine` |
| `import finish` succeeded although a part had never run. | Each part records its success in its shards, and the finish checks all. | `TestInterruptedEndOfAnImportCanBeRepeated` |
| An export that `>>` had appended lacked the `!` that marks it as unfinished, so a cut at the end of a line looked complete. | It opens the file again without `O_APPEND`, to replace that mark at its end. | `TestUnfinishedFileIsRefusedAfterACutAtTheEndOfALine` |

**Cost.** A part commits one more command in each of its shards. A killed import of [another token](bug-killed-import-of-another-token.md) needed a further fix.
