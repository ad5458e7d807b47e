# Objects were deleted while the only state outside a zone referred to them

**Found by** a review of the zone confirmation, as a lead, and confirmed in the simulator. It was not reproduced with real processes.

**Symptom.** The only member outside a critical zone lags, while other nodes of its zone answer. A flush, a relocation or an unacknowledged write commits, and the critical zone is lost before the group rotates.
The reset then lost a whole page of acknowledged keys, or the overwritten key.

**Cause.** Only [results for clients](bug-large-zone-commits-alone.md) waited for a member outside the zone. Superseded objects were deleted 5 to 15 s after the commit.

**Fix.** In a group with a critical zone, a node queues such objects, commits an entry that changes nothing, and deletes them once that entry is confirmed.
That also covers swaps and writes whose result was lost. A reset discards the queue. Delaying each swap's result instead would have covered neither those nor writes.

**Cost.** In such groups, up to one more entry a second for each shard and node that has garbage. Garbage stays while no outside member answers.
Beyond 32,768 objects on a node, or after the restart of one that is not [nearly full](bug-restart-loses-zone-deletions.md), only the watermark collects the queued ones.

**Test.** `TestObjectsAreDeletedOnlyAfterAZoneConfirmation`.
