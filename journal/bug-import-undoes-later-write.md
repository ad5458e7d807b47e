# An import undid later writes and deletes

KB3, KB10, KB11, KB17 and KB75 were reasoned in [import.md](import.md). Independent tests of the bulk commands and of the clients reproduced them, and found the rest.

| Symptom | Scripts |
|---|---|
| A later PUT was overwritten | `bulk/import_overwrites_write_during_sort`, `import_part_overwrites_write`, `resumed_import_after_early_failure_overwrites_write`, `resumed_import_after_restore_overwrites_write`, `old_checkpoint_overwrites_write`, `library_import_retry_overwrites_write` |
| A request took effect after the result | `bulk/failed_import_overwrites_later_write`, `delayed_request_after_resumed_import`, `clients/resent_import_overwrites_later_write` |
| A deleted key returned | `bulk/import_recreates_deleted_key` |
| The first of two entries won | `bulk/library_import_keeps_first_duplicate` |
| With `--rejected`, a complete import exited with 1 and removed its checkpoint, so a retry started a new import | A lead, confirmed by `TestCheckpointNeverStartsANewImport` |

## Cause

The shards did not know that an import existed. Its start versions and its unanswered attempts lived in one client, and a flush dropped tombstones.

## Fix

An import opens a [run](../docs/protocol.md#import-runs) in the shards before it reads input, and ends it before its result. A request that names no run gets one under its `id`.
A request with neither is refused, because its copy cannot be told from a new import. Each entry of a repeated key gets the key's last value.

Options that were rejected:

- **Tombstones in pages.** Every reader of pages would change, and removing them would need a rewrite of every page.
- **Hashes of deleted keys.** They are smaller, but a view could not select those of its page.
- **A file of start versions for `--part`.** The documented command lines would have stayed unsafe.
- **Opening with the first import request.** A delay of that request would move the start past acknowledged writes.
- **Dating the start back to the start of the process.** That needs synchronized clocks, and an error in the safe direction would let a write from just before the import win.
  So an import starts when its run is open, and a write between the call and that commit counts as earlier.

An independent test of the fix found these gaps:

| Script | Cause | Fix and test |
|---|---|---|
| `early-failure-deletes-checkpoint` | Any failure while reading discarded the run. | Only a malformed line does (`TestImportKeepsItsStartAfterAFailureToRead`). |
| `floor-catch-up-restarts-run` | A jump of the write ID floor expired a live run, which was then created again. | A jump ages a run by at most 5 minutes, and expiry cancels its ID (`TestImportRunSurvivesCatchUpOfWriteIDFloor`). |
| `later-part-forgets-start` | The first refused part ended the whole import, so the next started a new one. | Each part is refused (`TestEveryPartOfAnOutdatedImportIsRefused`). |
| `refused-import-attempt-overwrites-write` | The earlier documents exempted an attempt with `Retry-After` from `cancel`, but a proxy may have sent it to another node too. | The rule changed, and [a retry stops such an attempt](bug-uncancelled-import-attempt.md). |

## Cost

- A run costs each of its shards three commits from the library, four from the command line and two from a plain request. `GET /v1/shards/version` is now a commit.
- A shard holds up to 4 MiB of deleted keys, until about 19 minutes after its last run was opened and that run has ended, or for 72 hours after an abandoned one.
- Each part needs all shards to answer. A failed import takes up to 5 s longer.
- An import [fails](../docs/import.md) where it cannot be safe.

## What remains

- An import that is killed or cut off cannot end its run. Like a write with an unknown outcome, its last requests may take effect, but never over a later write or delete.
- Parts are matched by their input. One that is still reading counts for the first divided import with the same N that finishes reading. If two such imports of
  different files overlap, a part can therefore [take the other's earlier start](bug-import-part-joins-other-input.md), and then fails if that made it skip a key. In a first version it could also miss the start of its own slower part. It now waits for that part.

## Tests

`TestLaterWritesWinOverImportsUnderFaults` in the simulator fails in 39 of 40 seeds without retained tombstones, and in 16 without the check of a swap's run.
Every test in `cmd/shiftkv/import_run_test.go` fails without the fix. `index/import_runs_test.go` covers the bounds, restores and parts.
`TestRestoresOrderWritesAndImportsUnderFaults` races the shard commands of restores, with failed runs and duplicates, against writes, deletes and imports.
