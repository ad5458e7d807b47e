# An election discarded a rotation's progress

**Found by** a release run of `stolen-secrets` (KB40). In an overload, one shard did not rotate for 130 s, so a known group stayed in place.

**Cause.** A rotation belonged to one term. Each new leader drew other nodes, which copied the state from its start. With terms
shorter than a transfer, no rotation ended.

**Fix.** The probe and the pre-copy continue after their leader's term, until another member leads. From its second round on, a
pre-copy is announced to the members, with its nodes, the time of their draw and its remaining timeout. The next leader resumes it,
and seals as soon as majority + 2k have a copy. Only progress extends that timeout, so elections cannot keep a blocked draw alive.
A chosen node continues its transfer for 5 s without a request, which outlasts the replacement of a silent leader.

That alone did not end the overload's case, in which any leader falls seconds behind, and is replaced before its seal commits. A leader now
seals a complete pre-copy at once. While a rotation is overdue, each term under 30 s also gives the next leader 1 to 8 s more.

| Simulated overload, epochs of 5 s | Rotations in 2 minutes |
|---|---|
| Before | 1 (one seed) |
| The pre-copy is resumed | 1 to 3 (7 runs) |
| Also longer timeouts, but only under common congestion. Only the leader was slow, so they rarely applied. | 1 to 3 (6 seeds) |
| Also the seal at once, and longer timeouts without that condition | 4 to 5 (12 seeds) |

**A retained member.** With 5 or 6 nodes, a successor keeps a member that is down, and needs no copy from it. The announcement omitted that, so the next leader waited
for all copies until the timeout. The rotation took 11.06 s after the election in `TestResumedPrecopyNeedsNoCopyFromARetainedMember`, and takes under 2 s now that the announcement has the count.

**Cost.** One small message to each member every 0.5 s of a long pre-copy. A group that is overdue and keeps losing its leaders replaces a
failed one up to 8 s later. An overload still slows rotation.

**Tests.** `TestRotationOutlastsElections` and `TestOverloadedShardRotates` in `internal/sim`.
