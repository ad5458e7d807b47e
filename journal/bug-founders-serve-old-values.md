# The first nodes of a grown cluster served old values

**Found by** an independent test of the core, `core/founders_serve_old_values_after_growth`. A cluster grew from 2 nodes to 12, where k is 2. Both first nodes restarted from snapshots
from before the growth. They recovered their group of 2, served an old value and acknowledged a write that the cluster lacked. With only the data directories old, a partition of 5 s was enough.

**Cause.** The old group applied its own k of 1. Only a group of one asked other nodes, and only a cluster that was created with one node sent beacons.

**Fix.** One rule replaces the two cases for a single node: a recovery from disks alone also needs **witnesses**, which are nodes outside the group that know no later one.

- If the roster, from the disk or the cluster file, gives a k that covers the group's whole recovery quorum, the witnesses are a sample of up to 37 other nodes. A majority must answer, so 10% of blocked nodes stop nothing.
- If the files name no other node, the witness is the sender of a beacon. Added nodes send those to the k lowest IDs, which also covers a cluster that shrank and grew again.

**Options for the beacon.**

| Option | Verdict |
|---|---|
| Exit with 78, as a cluster of one did | The insider has the key of the beacons, so one datagram would end any small cluster. |
| Exit only at the start | The insider then ends each node at its next restart. |
| Authenticate the beacon better | The old files are all that the receiver has, and the insider may have a copy. The proof by address needs the sender's address, which they lack. |
| Refuse a growth that lets k cover the first nodes | 3 nodes could never become 18 without a backup and a restore. |
| Delay only recoveries from disks, below 10 nodes, for 30 s after each beacon | Chosen. Those recoveries already need every member, so a flood of one node has the same effect. `node recover-without` ends the wait too. |

**Cost.** In a cluster that has added nodes, each of the first k receives up to 40 datagrams of 36 bytes a second. After a power loss between a sixfold `node add` and the next rotation, the shards wait for most of the added nodes.
A cluster of one starts 1.2 s sooner, and no longer exits at a beacon.

**What remains.** No fix exists if all their files are old and no beacon arrives before their recovery. Take two runs of a cluster of 2 nodes, whose machines are copied at some time.
In one, the power fails at that time, and both restart. In the other, the cluster grows to 12 and saves a write, and both restart from the copies while the other ten are down or cut off.
The two nodes have the same files and receive the same messages. They must serve unaided in the first run, so they serve the old value in the second. Only state outside the copies, such as `data.counter`, can separate the runs.
A later beacon is only logged, because any stronger effect would be the insider's too. Directories that were copied before their very first start recover after 0.1 to 0.2 s instead of 1.5 to 3 s, so they can miss the beacons without a partition.

**Tests.** `TestFoundersWithOldDisksWaitForTheAddedNodes` and `TestFoundersWithOldFilesDoNotRecoverWhileBeaconsArrive`, each with 2 and 3 first nodes, and `TestForgedBeaconsStopNoRunningCluster`.
`TestIsolatedFoundersWithOldFilesServeNoOldValue` is the expected failure.
