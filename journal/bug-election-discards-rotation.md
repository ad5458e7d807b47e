# An election discarded a rotation's progress

**Found by** a release run of `stolen-secrets` (KB40). In an overload, one shard did not rotate for 130 s, so a known group stayed in place.

**Cause.** A rotation belonged to one term. Each new leader drew other nodes, which copied the state from its start. With terms
shorter than a transfer, no rotation ended.

**Fix.** The probe and the pre-copy continue after their leader's term, until another member leads. From its second round on, a
pre-copy is announced to the members, with its nodes, the time of their draw and its remaining timeout. The next leader resumes it,
and seals as soon as majority + 2k have a copy. Only progress extends that timeout, so elections cannot keep a blocked draw alive.
A chosen node continues its transfer for 5 s without a request, which outlasts the replacement of a silent leader.

**Cost.** One small message to each member every 0.5 s of a long pre-copy.

**Test.** `TestRotationOutlastsElections` in `internal/sim`.
