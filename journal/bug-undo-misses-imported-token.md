# With the previous release's follower, an undo omitted the writes of imported tokens

Fixed. It was found by an independent test of the upgrade: `undo_misses_imported_token`.

**Symptom.** A stolen token imported another one into a successor of format 8, whose follower still ran the previous release. After the revocation, `backup undo` of the stolen ID found no change, and exited with 0.

**Cause.** That follower drops the local chain when it writes `lineages.json`, and the undo trusted each record as complete.

**Fix.** In a successor, a revoked writer that only an unverified record describes is untraced: the undo lists it, and exits with 2. The previous release's records always count as unverified.

**Cost.** The undo of an `admin` token with such an archive also lists the writers that were revoked for other reasons.

**Test.** `TestUndoInASuccessorListsARevokedWriterThatAnEarlierReleaseHasRecorded`.
