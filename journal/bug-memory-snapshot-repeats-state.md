# A node that is resumed from a memory snapshot forgets votes and repeats nonces

Open: KB25, reasoned in a review of the deployment guide. The node must have run on after the snapshot, or it was only paused.

**Cause.** Recovery and new sessions follow a new incarnation, and the snapshot restores the old one.

**Why no protocol with majority quorums is safe.** Take members A, B and C, and a snapshot of B.

1. In one run, C is cut off, and A and B acknowledge a write. B is rolled back, and A is cut off instead of C.
2. In the other, B is paused for as long, nothing is written, and A is cut off.

B and C have the same memory, disks, clocks and messages in both runs. They must answer in the second, so they lose the write in the first.

| Option | Verdict |
|---|---|
| Peers detect a repeated counter | Only A has seen the later ones. |
| Restart after a jump of the clock | The snapshot restores the clocks, and the node answers before they are corrected. |
| Restart when the hypervisor's generation ID changes | It is outside the model above, and works only where the hypervisor provides one. Every message would need a check. |
| Quorums that intersect in k + 1 members | Safe for k such nodes, but a group of 3 then survives no failure, and larger ones fewer blocked members. |
| A nonce that depends on the plaintext | It ends the reuse of nonces, for a new packet format and a second pass over each datagram. Only an attacker who reads peer traffic gains from the reuse, which the [threat model](../docs/transport.md#security-argument) excludes. |

These were analysed, not built. [Leases](bug-frozen-clocks-keep-lease.md) have the same limit.

**Test.** The expected failure `TestSessionFromAMemorySnapshotRepeatsNoKeystream`. The simulator cannot copy a process's memory, so no test shows the lost vote.
