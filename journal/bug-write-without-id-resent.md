# A resent write without an ID failed visibly, or took effect twice

**Found by** the independent test of the clients: `clients/write_without_id_resent_by_nginx` and `clients/write_without_id_applied_twice`.

**Symptom.** Behind nginx, a conditional PUT got 412 `failed` because its own first copy was saved. A delayed first copy overwrote a later acknowledged write.

**Cause.** Each node made its own random ID for its copy, and took its refusal as final.

**Fix.** The ID is derived from the request, so the shard finds the results of identical requests, and applies only the first (`index/identical_writes.go`). A refusal before the shard is `not_attempted`, unless every node would refuse.
These simpler designs give wrong answers:

- One ID for identical requests tells both of two clients that their compare-and-set succeeded. It also resolves the last write of A, B, A as saved. So each ID has a nonce, and a conditional repeat is `unknown`.
- A redirect to a URL with a new ID applies a resent request a second time.
- Applying a copy again while the key is unchanged invalidates the version that the client was given.

The derived ID was returned to the client at first, and [no longer is](writes-without-an-id.md).

**Cost.** Without an ID, A, B, A within 20 minutes gets 428, and so does a retry whose condition has become true. Such a write needs up to 22 more lookups in memory.
A copy that arrives after its original's result has expired is a new request.

**Tests.** `TestHistoryBehindFaultyProxy` in `cmd/shiftkv`, which `npm test` also runs with the JavaScript client; `index/identical_writes_test.go`; `TestCopyOfFlushedWriteWithoutID` in the simulator.

The first fix refused every identical request while its shard remembered any import, which the script `full_disk_after_partial_deletes` showed. Only an import that started after
the earlier request can overwrite it, so the shard records its latest start (`TestIdenticalRequestsAfterAnImportHasStartedNeedNoID`).
