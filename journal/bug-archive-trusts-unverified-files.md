# The archive deleted and claimed files on the evidence of its manifest alone

**Found by** an independent test of the continuous backup, a test of other projects' public bug reports, and a review.

| Script | Symptom | Fix | Test |
|---|---|---|---|
| `pruning_deletes_last_intact_base` | The only intact base was pruned. | Every remaining file is verified first, and the kept base is read again. The first version omitted an active segment that had failed to resume. | `TestPruningVerifiesKeptBase`, `TestPruningVerifiesActiveSegmentThatDoesNotResume` |
| `older_manifest_deletes_newer_archive_files` | Four newer bases were deleted. | More unlisted data than one commit can leave moves to a subdirectory, with the end of the active segment. | `TestOlderManifestDeletesNoNewerData` |
| `deleted_archive_file_reported_restorable` | `status` exited with 0 without a base, and changes went to an unlinked segment. | The status lists the directory, and the manifest records damage and a failed base. Each update checks the paths of the lock and the active segment, which is rewritten from its descriptor. | `TestStatusReportsAbsentFileAndFailedBase`, `TestRunningFollowerRewritesDeletedSegment`, `TestFollowerStartsAgainInReplacedDirectory` |
| `damaged_base_hides_intact_older_base` | No later point was restorable. | A restore verifies its base first, and falls back to older ones. `undo` and `history` omit a base that is known to be unusable. | `TestRestoreUsesOlderBase`, `TestUndoAndHistoryUseAnotherBase` |
| `unversioned_base_blocks_shard_restore` | `restore --shard` refused the archive. | Such a base counts as failed if there is another, and a restore prefers a versioned one. | `TestUnversionedBaseDoesNotFollowAnother` |
| `temporary_read_error_causes_gap` | One `EIO` discarded a valid cursor. | A read error is no damage, and is retried. After damage, a new period continues the cursor. | `TestReadErrorIsNoDamage`, `TestDamagedActiveSegmentLosesNoLaterChange` |

`TestListedPointsSurviveRandomFaults` mixes these faults with kills and clock steps. `-archive-seeds` runs more seeds.

**Cost.** The follower reads the whole archive after each start, for at most about half of the time, and a restore reads its base twice. With the pauses and the signatures, it indexed a backlog at 90,000 changes a second instead of 169,000, in one run each of `BenchmarkLargeArchive` on a busy machine.
It indexes the newest segment first, so the benchmark now waits for all indexes: it had stopped the follower early, and measured reads without them at 7 to 13 s.

**Limits.** `status` reads no content, so it learns of a disk's silent fault only from the follower's next start or pruning. A manifest that is exactly one commit old looks like a crash.

**Rejected.** Refusing to start with an older manifest would stop the backup, and would refuse an ordinary copy of a running archive.
