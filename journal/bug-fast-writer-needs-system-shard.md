# A writer whose clock is ahead needs the system shard

Fixed for leads of up to 5 s, and open above that. **Found by** an independent test of the core at 744e0c8: `test3-core-fast-writer-needs-system-shard`. f5f1d7e does not have it.

**Symptom.** While the system shard had no majority, 8 of 8 writes with IDs 4 s ahead got 503 from an available shard. That breaks A10.

**Cause.** A reset must [expire every ID whose result it loses](bug-reset-forgets-earlier-requests.md), so it waits for the greatest lead in the catalog, or 2 s. An ID with a greater lead needed a catalog commit first.

**Fix.** A lead falls as time passes. If it exceeds the record by at most 3 s, the request goes on after the commit or after that excess, whichever comes first. A shard still gets no ID whose lead exceeds the record.

**Cost.** Such a write takes up to 3 s longer while the system shard is down.

**Open.** A greater excess still gets 503 during that outage, until a repetition of the same ID comes within the limit. These options were not built:

- A longer delay would miss the write's deadline of 5 s too.
- Accepting the ID without a record would let a copy of the write apply twice after a reset.
- A record in the data shard is lost with that shard.
- A fixed wait of 5 minutes in each reset would remove the cause, but lengthen the outage of every lost shard, also with correct clocks.

**Tests.** `TestWriteWithASmallLeadIsSavedWithoutTheSystemShard`, and the expected failure `TestWriteWithALargeLeadIsSavedWithoutTheSystemShard`, in `internal/sim`.
