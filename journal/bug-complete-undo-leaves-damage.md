# An undo exited with 0 while damage remained

Fixed. Found by independent tests of the archive and of the runbook.

| How it showed | Cause | Fix |
|---|---|---|
| The owner appended to a forged key record, and the thief's key stayed trusted. | Another token's later write counted as genuine. | A state is tainted from an undone change until the key has its earlier state again, or another token deletes it. A tainted key has the exit code 2. The runbook issues the new token last. |
| An undo with too late a `--since` brought back a deletion or an early forgery, and the corrected one kept it. | Only the thief's last 8 values were compared. | The same rule, which replaces that list and `same_value`. |
| Keys that the thief deleted while the undo read the feed stayed deleted. | They counted as `conflict`, which had the exit code 0. | A conflict has the exit code 2. Its writer is unknown, and may have read the forged value. |
| `--keep-created` missed a replacement that the follower had not recorded. | Unknown writers were listed only without that flag. | They are always listed for a token that may have the role admin. |
| A token that the thief created during the undo was not counted. This was only read, and a test then showed it. | The tokens were selected once. | They are selected again at the end. |
| After a reset, every key of the shard kept its forged value as a `conflict`. | The reset renews the versions. | After a gap, the undo also replaces another version with the forged value, if that is from before its own start. |

**Cost.** More undos exit with 2, because no program can tell a correction from an extension of the forged value. An identical value that its owner wrote during a gap is undone too.

**Tests.** `TestUndoIsCompleteOnlyIfNoStateDependsOnTheThief`, `TestUndoIsIncompleteAfterAChangeDuringIt`, `TestUndoSelectsDescendantsOfRevokedToken` and `TestUndoAfterAGapReplacesOnlyTheForgedValue`.
