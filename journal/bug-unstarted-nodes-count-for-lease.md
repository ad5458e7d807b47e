# Added nodes that never started count in the quorums of the lease and the fence

Open. Found by a review of `internal/protocol/fence` against docs/nodes.md.

**Symptom.** With more unstarted than running nodes, and the system shard unavailable for 30 s, every data shard gives an explicit error. By reading, the reset of a shard is refused then too.

**Cause.** Both quorums are fractions of the whole roster.

**Why leaving those nodes out is unsafe.** A fence must intersect the lease quorum of every catalog since the lost group was drawn. Take 5 active and 20 joining nodes, and cut off 3 of the 5.
With the change, they renew their leases from the catalog that they have. The 20 then join, and confirm a fence without those 3, so the old group serves beside the new one.

A sound fence must count a node as retained only if it was active in all those catalogs. The catalog does not record when a node joined: a later edit replaces the version of its record,
and `StepJoin` also marks a running node whose removal was cancelled. So a fix needs a stored join version. It was analysed, not built.

**Test.** The expected failure `TestUnstartedNodesDoNotCountForTheLease`.
