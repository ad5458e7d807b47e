# Restarting 4,096 nodes in under an hour

**Problem.** The documented loop restarted one node at a time. In the simulator one cycle takes 18 s at 4,096 nodes, so all would take 20 hours.
`ok-to-stop` accepted several IDs, but the operator had to guess them, and the command evaluated the policy itself.
A stop also looked like a crash to the peers: reads waited for a hedge, and writes for an election.

## The size of a batch

| Limit | Batches at 4,096 nodes | Verdict |
|---|---|---|
| Whatever the check accepts, which is 12% down in all | 9 without an attack, 45 with 409 blocked | Rejected: an attack that starts during a batch would leave 22% down. |
| 2% of the nodes | 50, or 45 with 409 blocked | Chosen: the guarantees hold at every moment, and the time does not depend on an attack. |

Groups do not limit a large batch. One of 37 needs 25 active members, and 82 random nodes include 0.8 of them on average. In small clusters they do, so the selection checks each host in turn if the first hosts fail together.
Checking each host always took 2.9 s of CPU at 4,096 nodes, and checking them together first takes 20 ms.

The next batch waits until half of the last is ready. Otherwise the first node to return would start a batch of one, and each approval costs two requests to every node.
Batches are random, so that they are independent of the placement, and of what an insider knows. Reserved candidates come first, so a repeated command gets the same batch.

The check is a query, and the reservation stays a separate action. One action for both would have added audit entries with every poll.
The command still probes the public URLs, which only a client can judge, and passes the failures to the server.

`TestRollingRestartDuration`, with 1 s of `shutdown_delay` and 3 s of downtime:

| Nodes | Blocked | Load | Batches | Approval | Until ready | Total |
|---|---|---|---|---|---|---|
| 64 | 0 | full | 32 | | | 2 min 46 s |
| 1,024 | 102 | 2% | 44 | 4.6 s | 6.1 s | 7 min 50 s, with no error in 361,585 operations |
| 4,096 | 409 | 0.2% | the first 10 of 45 | 10.6 s | 7 s | 2 min 57 s, so 13 min for all |

The largest run ended at its time limit, and had no preloaded data and no probes of public URLs. An approval is slow under attack because its two collections of reports each wait for the blocked nodes.

## A long attack prevented every restart

Found by reading. After 10 epochs, blocked nodes become absent. That outdates the count of every page, and the check [waits for the count](bug-uncounted-pages-pass-as-replicated.md).
At 16 pages a second, a full shard needs over 10 minutes, each further absence starts it again, and a page whose holders the insider has blocked is never counted. `upgrade finalize` used the same check.

No copy is less reachable after the absence than before it, when the check passed. So from 50 nodes on, a batch and a finalization use only the limit of 12% while nodes are absent. Both keep every disk.
A plain `ok-to-stop ID` also precedes the replacement of a disk, and stays strict.

The cost: an object with few copies, such as one of a cluster that has just grown from three nodes, is unreadable for the length of a restart if a batch has all of its reachable holders.
Both commands now wait for a shortfall that the absences cannot explain, and [the other cases are open](bug-batch-stops-last-copies.md).
When the last absence ends, batches wait for the count again.

## The handover

| Option | Verdict |
|---|---|
| Rotate the node out of its groups | Not built: 53% of the groups have a member in each batch, and small clusters have no other node. |
| Ask reserved nodes last, since every catalog has the reservations | Not built: a catalog does not know of the restart, so a fast loop would soon avoid most nodes. |
| The library's transfer of leadership | Not built: its vote requests need a context that the messages lack, and it drops proposals meanwhile. |
| A notice to every peer, and a leader that steps down in favour of one member | Chosen. It reuses the election that follows a recovery. |

A whole restart of 64 simulated nodes at full load, with about 385,000 reads and 12,800 writes, on three seeds:

| | Reads over 20 ms | Read p99.9 | Writes over 250 ms | Write p99.9 | Slowest write |
|---|---|---|---|---|---|
| The process just ends | 6,409, 7,179, 6,926 | 47 to 48 ms | 142, 159, 161 | 604 to 618 ms | 797 to 1,556 ms |
| Handover | 37, 72, 54 | 19 ms | 0, 2, 2 | 165 to 166 ms | 188 to 499 ms |

At first 42 and 49 writes were still slow, on two seeds. They came from the start, not the stop: a recovery ends the leader's term, and its proposers waited for their hedge delay.
They now repeat at once, within their budget, which alone left 1 and 1. The remaining ones were not traced.

Clients needed nothing new. The node already fails `/readyz` first, finishes its requests, and closes its port, and a refused connection moves a client at once.

With 24 real processes on 8 cores, one blocked node, epochs of 15 s and 8 or 9 restarts, two alternating pairs of runs gave these figures. The blocked node sets the tail of the reads in both.

| | Read p99 | Read p99.9 | Write p99 | Write p99.9 |
|---|---|---|---|---|
| Without the handover | 19, 25 ms | 57, 56 ms | 164, 196 ms | 481, 733 ms |
| With it | 17, 20 ms | 54, 54 ms | 139, 136 ms | 311, 195 ms |

## The playbook

It keeps no state: a node is pending while `/proc/PID/exe` differs from the program. Two builds can report the same version, and an installed file says nothing about the process.
It reads the node's ID from the data directory, because a wrong ID in an inventory would approve one node and stop another.

Ansible itself is the larger cost. With 1,024 mock hosts, whose tasks ran on the same 5 busy cores, copying and inspecting took 285 s, and a batch of 21 took 8 s.
In proportion, 3,687 hosts would take 40 minutes, in addition to the cluster's 13. That was not run. Offering a tenth of the hosts for each batch took 10 s a batch, because a skipped host costs time too.

## Under attack, on 64 real nodes

The attack phase lasts as long as the steps, because a fixed length either wastes minutes or ends the attack too early. With the same program as the next one, the first gate fails.

Every run passed all seven steps and the safety gates. Each had about a million reads, and took 6 to 8 minutes. These are all the runs, in order:

| Scenario | Seed | Cores | Missed reads | Verdict |
|---|---|---|---|---|
| `upgrade-kills` | 1 | shared with other jobs | 992, within 4 s | failed |
| `upgrade` | 1 | shared | 666, within 8 s, overlapping that window | failed |
| `upgrade-kills` | 2 | shared | 17,891, within 18 s | failed, and invalid: the generator was 235 ms late |
| `upgrade` | 2 | shared | 12,199, within 42 s, overlapping that window | failed, and invalid: 706 ms late |
| `upgrade-kills` | 3 | shared | 65, within 2 s | failed |
| `upgrade` | 3 | shared | 0 | passed |
| `upgrade-kills` | 4 | shared | 1,945, within 17 s, not examined | failed |
| `upgrade-kills` | 1 | 8 for this run and the next alone | 0 | passed |
| `upgrade-kills` | 3 | the same 8 | 0 | passed |

The first four failed seconds after a job with 100 processes had started on the same cores, in two independent clusters at once. The reads then waited in the queues of all nodes, in all shards, and the nodes' timers were up to ten times as late as usual.
So a shortage of CPU is the likely cause, and the two repeated seeds support that. It is not proven: the failures of `upgrade-kills` with seeds 1 and 3 also began within 3 s of a stop, and the last two runs still had a warm p99.9 of 1,409 and 856 ms in their worst 5 s.
The harness counted four of the failed runs as valid, because the generator has a higher priority than the nodes.

`00cef84a`, whose nodes no longer amplify a congestion, then ran `upgrade-kills` three times on the same busy machine, in a cgroup with about 100 times the others' CPU weight. All were valid, and passed.

| Seed | Missed reads | Warm p99.9 in the worst 5 s | A3 |
|---|---|---|---|
| 621 | 0 of 1,118,378 | 212 ms | 1.90 |
| 622 | 0 of 1,172,389 | 506 ms | 1.92 |
| 623 | 0 of 1,175,741 | 211 ms | 1.88 |
