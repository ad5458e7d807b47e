# A node that restarted during a restore never became ready

**Found by** an independent test of backup and restore, `bulk/restarted_node_unready_during_restore`. With 256 shards closed by an
interrupted restore, restarted nodes failed `/readyz` after 50 s, so a load balancer kept the repeated restore from them.

**Cause.** The readiness check read from up to 32 shards, and a closed shard refuses reads. Unless the sample had the system shard, none answered.

**Fix.** The check asks for a view, which passes the same barrier and which a closed shard serves. It costs nothing.

**Test.** `TestRestartedNodeIsReadyWhileARestoreClosesItsShard` in `internal/sim`.
