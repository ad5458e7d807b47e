# A restoring shard reported a write as failed that the lost group saved

**Found by** the simulator's [search of resets](operator-search.md), in 8 of its first 1,500 seeds (KB9, KB105).

**Symptom.** The majority of a group was partitioned, removed and reset. Until its lease ended, it still saved writes for the clients that reached it.
A resolve of such a write through another node returned `failed`, before or after the client was told `saved`.

**Cause.** A restoring shard rejected writes and reads, but recorded cancellations. Its write ID floor was the time of the reset, so it covered no later ID.

**Fix.** From a reset until the shard opens, members refuse a cancellation. The opening follows the fence, and expires those IDs.
The check precedes the log, so old entries apply as before.

**Cost.** During `backup restore --shard`, a resolve in that shard returns an error, as reads and writes do.

**Test.** `TestResetGroupFailsNoWriteThatTheLostGroupCanSave` in `internal/sim`.
