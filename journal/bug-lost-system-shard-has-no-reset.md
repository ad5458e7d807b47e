# The loss of the system shard, or of half of the nodes, lost the survivors' writes

Fixed. KB16 and KB55, shown by an independent test of the storage: `disks/kb14_kb16_minority_or_restart_stops_shards --lost-majority`.

**Symptom.** The only way out was a new cluster from the backup. That lost the later writes, although a running node had them.

**Cause.** A [reset](bug-reset-discards-minority-state.md) and the removals before it are commits of the system shard, and its fence needs a majority of the nodes.

**Rejected.** A reset in place cannot be fenced: the missing nodes may be a majority that still serves. For the same reason, the survivors must keep answering reads with errors.

**Fix.** `backup salvage` writes a backup from the newest committed state of any node, which it finds as a reset does.

- The operator names the lost nodes. It fails if one of those runs, or another is silent. It asks the whole roster, so its errors reveal no membership.
- An object is lost only if each remaining holder says so, and a later state still refers to it. A data shard may outlive the system shard, and delete what it replaces.
- `--fallback` fills in only the unreadable keys. Restoring the old backup and then the salvaged one would have brought back deleted keys.
- The file lists its losses, and has its own format version. An added summary field would have let earlier releases take it as complete.
- A survivor cannot rule out a revocation, so an unconfirmed token needs the file of `node recover-without`. That proof lasts while requests continue, because a salvage can take hours.

**Cost.** All data passes through one node. Writes that only the lost nodes had stay lost, and [undecided ones](bug-reset-discards-undecided-entries.md) are listed.

**Tests.** `TestDataIsReadableAfterTheSystemShardAndHalfOfTheNodesAreLost` and the others in `internal/sim/survivor_scan_test.go`, `TestFallbackSuppliesOnlyUnreadableKeys`,
and `TestSurvivorsOfALostClusterAreSalvagedIntoANewOne` in `cmd/shiftkv`.
