# Unavailable shards used up the time of `status`

**Found by** the independent test of the operator's tools: `test2-tools-status-times-out-in-outage`.

**Symptom.** With 32 shards down and two URLs, `status` printed only a timeout. By reading, 96 unavailable shards also made later, healthy ones count as unavailable.

**Cause.** A node asked 32 shards at a time, and each unavailable one took 3 s. The diagnosis, `recover-without` and revocations share that loop.

**Fix.** A slow query stops counting towards the limit, so up to 800 shards are all asked within 250 ms. The cost is up to one pending query for each shard.

**Test.** `TestUnavailableShardsDoNotDelayTheQueriesOfOthers` in `internal/server/admin`.
