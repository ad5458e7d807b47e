# Writes are slow for seconds after one of two zones returns

**Fixed. Found by** cutting two equal zones of 30 real nodes apart for 10 s. For about 8 s after the return, writes took 3 to 8 s, and 35 of 193 missed 5 s. Reads resumed within 2 s.

**Cause.** During the outage each group rotates into the zone that has its majority, and then refuses writes until a rotation adds members of the other zone. That rotation waited for a minimum age of 10 s.
The first guess, that reduced write windows caused it, explained only the last refusals.

| Simulated, each row on top of the previous one | Slowest write that starts at the return | Writes are refused after 2 s |
|---|---|---|
| Before | 4 s, its timeout | For 3 s more |
| A group that lacks members of a zone needs no minimum age. | 2.1 s | On the one seed tried |
| It starts the draw at the probe's reply, not at the next heartbeat. | 1.8 s | On 2 of 8 seeds |
| A rotation ends the [reduced window](bug-write-collapse-outlasts-overload.md) of its shard. | Not measured | On none of 8 |

The real nodes were not run again.

**Test.** `TestWritesResumeSoonAfterTheReturnOfOneOfTwoZones` was an expected failure.

**A later cause.** On other seeds, 2 of 120 runs still refused a write at 2 s. The rotation ended after 1.7 s, but the coordinator's breaker for proposals stayed open until its probe was answered.
A new epoch now closes that breaker, because the seal shows that the shard commits. Closing it only while a probe was pending left 3 of 180, probably because the old group's timeouts opened it again. Now none of 165 runs fails.
A shard that rotates and stays unwritable holds its writes for one more timeout. Test: `TestRotationEndsTheRefusalOfWritesToASilentShard`.
