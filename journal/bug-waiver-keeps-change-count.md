# After a waiver, a restore succeeded without its keys, and `retire` accepted that successor

Partly open. It was found by an independent test of the operator's commands: `waiver_keeps_change_count`.

**Symptom.** A successor of three nodes lost two disks after the last import request of its restore. After `node recover-without --accept-data-loss`, the restore, `succeed` and `retire` all exited with 0, and the keys were absent.

**Cause.** A reset ends the running restore and clears `SourceChangeCount` in the catalog. A waiver cannot, because the system shard may be unavailable.

**Fix.** The catalog's version has the time of the system shard's last generation switch. If that follows the start of the restore, the restore cannot record that every key is stored, and `succeed` omits the count that `retire` needs.
Every waiver below 10 nodes includes that shard.

**Cost.** After such a waiver the restore must be repeated, with a new `--job` if it was complete, also if no key was lost.

**Open.** The catalog records no switch of a data shard alone. Its epoch has a time too, but each rotation moves that by a second, so a long restore that follows a waiver would fail at its end. That option was rejected by reasoning.
A restore that resumes from `--checkpoint` after the waiver is not covered either. `TestRestoreFailsAfterARecoveryOfADataShard` is the expected failure.
A waiver after `succeed` is not covered, because `retire` sees only that file (`retire_with_earlier_file`).

**Test.** `TestRestoreFailsAfterARecoveryOfTheSystemShard`.

## The waiver waited for the restore

Fixed. In the same script, `node recover-without` exited with 2 and `wait for nodes []` although it had committed.

**Cause.** It waited until no shard was unavailable, and the status also counts those that a restore keeps closed.

**Fix.** It waits until every shard answers, which needs a barrier of the recovered group, and reports how many stay closed. In that script it now exits with 0 after 22 s, instead of 2 after 80 s (one run each).

**Test.** `TestWaiverWaitsOnlyForShardsThatDoNotAnswer`.
