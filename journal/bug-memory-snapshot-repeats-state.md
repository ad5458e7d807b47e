# A node that is resumed from a memory snapshot forgets votes and repeats nonces

Open: KB25, reasoned in a review of the deployment guide. The node must have run on after the snapshot, or it was only paused.

**Cause.** Recovery and new sessions follow a new incarnation, and the snapshot restores the old one.

**Why no protocol with majority quorums is safe.** Take members A, B and C, and a snapshot of B.

1. In one run, C is cut off, and A and B acknowledge a write. B is rolled back, and A is cut off instead of C.
2. In the other, B is paused for as long, nothing is written, and A is cut off.

B and C have the same memory, disks, clocks and messages in both runs. They must answer in the second, so they lose the write in the first.

| Option | Verdict |
|---|---|
| Peers detect a repeated counter | Only A has seen the later ones. It narrows the case, and is built: see below. |
| Restart after a jump of the clock | The snapshot may restore the clocks, and the node then answers until they are corrected. Built, and [undone](bug-clock-step-stops-cluster.md), because an ordinary step stopped clusters. |
| Restart when the hypervisor's generation ID changes | It is outside the model above, and works only where the hypervisor provides one. Built: see below. |
| Quorums that intersect in k + 1 members | Safe for k such nodes, but a group of 3 then survives no failure, and larger ones fewer blocked members. |

The last was analysed, not built. [Leases](bug-frozen-clocks-keep-lease.md) have the same limit.

**Evidence from the machine.** Before it releases a batch of messages, a node reads the generation counter of the VMClock device from a mapped page.
At a new generation, it drops that batch and all later ones, and starts again. That costs one memory read for each batch, and no peer can cause it.

- The node starts again within its process. It therefore needs no supervisor.
- The transport's own replies, and answers that were already decided, can still leave before the restart.

The test machine has no such device. `TestGenerationCounterFollowsTheVMClockPage` maps a file with the kernel's layout, and `TestResumedNodeSendsNoMessage` supplies the readings.
Three real nodes, with such a file at the device's path, restarted at each of two changes of the counter, and answered again after 2.6 and 3.0 s. No test restores a real machine.

**Counter reports.** A node now exits when a peer shows that its counter has gone back. The danger is a rule by which an attacker or a bad network stops healthy nodes.

| Rule | Verdict |
|---|---|
| The peer tells the sender to exit at a repeated counter | Any duplicate would stop a node. |
| Every datagram acknowledges the highest counter | Sound, but it changes the header and every fragment size, and misses a sender that has caught up. |
| The peer answers a refused counter with the highest one, and the sender compares it with its own | Chosen. It sends nothing on a network without duplicates. |
| In addition, the peer keeps 8 bytes of the tag of its highest datagram | Chosen. A busy sender can pass the reported counter within a round trip, but then seals a second datagram with it, which no healthy node does. |

A report names its session, because a returned frame is sent again on a new one, whose counter starts at zero. Reports are 100 ms apart, because the duplicate of a report causes another.
A planted error of one in the comparison, and a planted omission of the tag's comparison, each made `TestNoDisturbanceOfDatagramsLooksLikeARollback` fail within a second.

The rollback is still missed if no peer that the node reaches has the session and its later datagrams. That is so in the runs above, and if the node was restarted between the snapshot and its
use. The node can also vote or answer in the round trip before a report. No test restores a real process: `TestProcessExitsOnlyIfItsCounterHasGoneBack` gives its peer the state that would follow.

**An undone fix of the keystream,** `d3b7f2b`. Datagrams use Tink's AES-SIV (RFC 5297), whose keystream depends on the header and the plaintext. A repeated counter reveals only whether two datagrams are equal.
TLS repeats its keystream too, so streams apply AES-SIV inside it. Random nonces would not help, because the snapshot also restores the kernel's generator.
Clients' open TLS connections, and the sizes of stream messages, are not covered.

**Cost.** Transport version 3, with the same datagram size. Processor time in `BenchmarkRoundTrip`, three alternating runs on a busy machine:

| Message | AES-GCM | AES-SIV |
|---|---|---|
| 1 KiB | 37, 34, 35 µs | 70, 65, 68 µs |
| 16 KiB | 315, 301, 317 µs | 678, 724, 619 µs |
| 1 MiB | 6.4, 6.5, 6.6 ms | 19.5, 20.6, 19.7 ms |

It was undone because `flood` [collapsed with it](bug-overload-collapse.md#256-nodes-on-one-machine). Only an attacker who reads peer traffic gains from the reuse, which the [threat model](../docs/transport.md#security-argument) excludes.

**Tests.** `TestNodeLearnsThatItsCounterHasGoneBack`, `TestRollbackIsReportedAfterTheCounterHasCaughtUp`, and the expected failures `TestSessionFromAMemorySnapshotRepeatsNoKeystream` and `TestMemberFromAMemorySnapshotVotesOnceInATerm`.
