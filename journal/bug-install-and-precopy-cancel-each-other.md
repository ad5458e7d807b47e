# A member that was down during two rotations never got the state

**Found by** an independent test of the core. On 3 nodes with a state of 3.6 MB, a node returned after the group had retained it
twice. It stayed at `/readyz` 503, and the shard stopped rotating. The simulator shows the same with 5 and 6 nodes. 744e0c8 has the bug too.

**Cause.** A node has one mirror for each shard. The member's install fetched the predecessor's state into it, and was repeated with
each campaign. The restart made the leader rotate, and its pre-copy fetched the current group's state into it, every 500 ms. Each
cancelled the other's transfer: 81 started in 20 simulated seconds. Each new one counted as progress, so the member dropped the leader's entries
and snapshots, and the leader prolonged the pre-copy.

**Fix.** The fetch that is advancing keeps the mirror. During an advancing install, the member answers a pre-copy request with
`RefusalInProgress`. During an advancing fetch of its own group or a later one, it starts no install. A fetch that has received nothing
is still replaced, so an unreachable source blocks neither. A read replica never replaces a running fetch, and Raft's snapshot does not use the mirror.

**Cost.** A rotation that needs this member waits for the rest of its install.

**Test.** `TestRetainedMemberFetchesLargeStateDuringPrecopy` in `internal/sim`.
