# A new cursor omitted the changes of a shard that did not answer

Fixed. Found by an independent test of the feed (`new_cursor_skips_unavailable_shard.py`): 18 of 40 changes were missing, with exit code 0.

**Cause.** The first response succeeded if any shard answered. A shard without a position started at its end in a later request.

**Fix.** No cursor exists without a position in every shard. The node answers a first request with 503 until it has all, and `DecodeCursor` refuses a cursor that lacks one.
The Go client decodes every response with it, so it also rejects such a cursor from a node of format 7. Its special case for partial cursors is gone.
Starting a late shard by the cursor's creation time was rejected, because a time proves no completeness.

**Cost.** No cursor can start while a shard is down. A first request asks up to a sixteenth of the shards at a time, so that 16,384 fit in its timeout (calculated, not run).

**Tests.** `TestChangesReportTheFailureOfOneShard`, `TestCursorWithoutThePositionOfAShardHasExpired` and `TestUnavailableShardDelaysNoOtherAndLosesNothing`. The first and the last asserted the partial cursor before.

**A related bug.** A cursor of 1,024 scanning shards with a prefix of 1,000 bytes exceeded the fixed limit of a request (`feed_cursor_exceeds_request_limit.py`). The limit now grows with the shard count: `TestLargestCursorFitsInARequest`.
