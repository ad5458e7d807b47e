# A second undo recreated the first thief's value

Fixed. An independent test of undos showed that [the earlier fix](bug-job-without-evidence.md) covered only two undos with one `--since`.

**How it showed.** One stolen token overwrote a key, and a second, stolen later, deleted it. Each was undone with the time of its own theft. The first undo found the key superseded, the second stored the first thief's value, and both exited with 0.

**Cause.** Nothing told the second undo that the first token's change was forged.

**Fix.** An undo that skips keys records its tokens and its `--since` in the archive, as empty files ([since replaced by hashes](bug-undo-record-needs-old-files.md)). A later undo reads from the earliest of those times, and reports a key whose earlier state is such a change as `later_write`, with exit code 2.

**Rejected by reasoning.** Doubting every value of a revoked token would give exit code 2 after any honest rotation, and would miss a value that a base has. A record in the cluster expires after 72 hours.

**Cost.** A later undo reads the indexes of more segments. An undo with a superseded key exits with 2 if it cannot write to the archive.

**Limits.** The second undo needs the same directory or a later copy, and the forged change must not have been pruned. An undo of the previous release left no record.

**Test.** `TestUndoIsIncompleteIfItRecreatesAValueForgedBeforeSince`, also with a base or a gap between the thefts.
