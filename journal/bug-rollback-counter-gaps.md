# The rollback counter missed old directories, and condemned intact ones

**Found by** an independent test of copies, disks and upgrades, on real processes.

| Symptom | Cause |
|---|---|
| Disks that were replaced under the previous release counted as old at the next upgrade. After a power loss, every shard then waited for an operator. | They had no `COUNTER` file, which read as zero. |
| A directory that was replaced under an idle node passed as current, and reads gave old values. | The node wrote its count into it by path. |
| After one failed start, a detected old directory counted for a lease, and a replaced group served old values. | The new disk ID was durable before the deletion of the `refilled` record. |
| After a power loss, copies that were 16 s old passed as current. | `data.counter` was synced only once. |

**Fix.** `COUNTER` is gone. [`data.counter`](rollback-counter.md) has disk IDs and the sequence number of the last synced batch, which the previous release advances too.
So nothing is written into the directory, and an unknown disk is accepted. Each update is synced. `storage.Open` deletes the `refilled` record before it stores the new ID.

Checking `COUNTER` like the other open files would have fixed only the second row. A disk ID in the `refilled` record would be missing from those that the previous release wrote.

A fifth bug showed during the fix: after a start of all nodes on unmounted volumes, the intact directories counted as old. A new disk now retires the previous one only at its first lease (`returned_directory_test.go` in `internal/integration`).

**Cost.** None: the sync every 5 s has moved from `COUNTER` to `data.counter`.

**Tests.** In the order of the table: `TestDiskOfAProgramWithoutTheCounterIsNotOld`, `TestDirectoryThatIsReplacedWhileTheStoreIsIdleIsOld`, `TestOldDirectoryStaysUnrefilledAfterAFailedStart` and `TestCounterFileSurvivesAPowerLossAndNamesItsOwner`.
