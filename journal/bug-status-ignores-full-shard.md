# `status --check` exited with 0 while a shard refused every write

**Found by** the independent test of the core, during `core/write_id_floor_lags_after_outage`.

**Symptom.** Every write got `shard-full`, and the cluster counted as healthy.

**Cause.** The status of a shard did not include its quotas.

**Fix.** A shard reports whether it refuses any token, and the check then exits with 2. It has no cost.

**Tests.** `TestShardIsFullOnceOneTokenIsRefused` in `internal/protocol/index`, and `TestCheckIsCriticalWhileAShardIsFull` in `internal/cli/data`.
