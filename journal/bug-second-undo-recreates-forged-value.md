# A second undo recreates the first thief's value

Open. An independent test of undos showed that [the earlier fix](bug-job-without-evidence.md) covers only two undos with one `--since`.

One stolen token overwrites a key, and a second, stolen later, deletes it. Each is undone with the time of its own theft. The first undo finds the key superseded, the second stores the first thief's value, and both exit with 0.

**Cause.** `hasRevokedWriter` ignores the changes before `--since`. Without that limit, every old value of an honest token that has since been replaced would give exit code 2. No fix was tried.

**What to do.** Give every undo the `--since` of the first theft. The second then reports the key, and exits with 2.

**Test.** `TestUndoIsIncompleteIfItRecreatesAValueForgedBeforeSince`, an expected failure.
