# Above 37 nodes, a minority of wrong clocks set the cluster time

Fixed. Found by an independent test of the operator's tools: `minority_of_clocks_moves_cluster_time`.

**Symptom.** With 20 of 41 clocks two days off, nodes with correct clocks revoked a valid token as expired, accepted an expired one, and expired the feed. A resent write without an ID undid a later write.

**Cause.** Each measurement took the majority of a new sample of 37, and replaced the time at once. The fallback to the system shard's members did the same.

**Fix.** A sample can only follow the drift, up to 0.5 s from the last confirmed result. A first result or a step needs a larger sample, whose quorum follows from Serfling's inequality: a minority fills it with a probability under 10⁻⁹.
An inconclusive sample grows fourfold, up to all nodes. The system shard's members cannot move a measured time.

| Option (reasoned, not built) | Why not |
|---|---|
| Always ask all nodes | 4,096 handshakes at each start of a node, and 34 requests a second afterwards |
| Confirm only if the sample's clocks disagree | A node that is cut off with its zone sees no disagreement. |
| Take the node's own clock as the first reference | Its zone's time server makes both wrong. |
| A large quorum in every measurement | After the loss of a zone, each would need about 500 nodes. |

**Cost.** Above 37 nodes, a node's first measurement takes one more round trip and up to 128 more requests. If about a quarter of the nodes or more are silent or wrong, each further size adds 2 s.
A failed confirmation delays the next by 10 ms for each node asked. Later measurements are unchanged. None of this was measured at full scale.

**What remains.** A node that starts while most nodes do not answer can take its first time from the system shard's members. Without that, lost nodes could not be removed.

**Tests.** `TestMinorityOfALargeClusterCannotMoveTheTime`, `TestSystemMembersCannotMoveAMeasuredTime` and `TestQuorumBoundsTheExactProbabilityOfAWrongSample`.
