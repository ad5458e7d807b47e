# A client forgot its successor

**Found by** an independent test of the clients: `cache_without_cluster_id_forgets_move` and `cluster_id_flag_overrides_recorded_move`.

**Symptom.** After a restart, a client read from the returned predecessor, and a command wrote to it.

**Cause.** A client without a cluster ID loaded its cache before it knew the cluster, and refused it. `--cluster-id` overrode the ID in `FILE.successor`.

**Fix.** A cache that was saved for the same URLs binds the client at its start. Any other is checked against the first cluster that answers, before that answer counts. The flag yields to a recorded successor of its cluster.

The client also saves its first cluster, so a reused single URL is refused at a later start. Without an ID, a token or a cache, nothing tells two clusters apart.

**Cost.** The cache must be deleted to reach an unrelated cluster at the same URLs.

**Tests.** `TestClientWithoutClusterIDRemembersTheMove`, `TestCachedClusterOutlastsTheReuseOfASingleURL`, their JavaScript equivalents, and `TestClusterIDOfThePredecessorKeepsTheRecordedMove`.
