# One restart stops 3 nodes while another is down, and the way out could lose writes

**Found by** a review of the recovery rules (KB14, KB52), and shown by an independent test of disks, `disks/kb14_kb16_minority_or_restart_stops_shards`.

## The way out: fixed

`node recover-without` counted each named node as an intact reply. That could complete a quorum without another member that was only
slow. It also accepted a running node with the only copy of a write, if its syncs hung or its peers could not reach it.

A waiver now needs a reply from every member that it does not name. The server refuses a node that answers a diagnosis but no
recovery, if it has a newer entry than all others, and names it. The command refuses a node that answers at its public URL but not to its peers.
The cost is that an operator must name every member that is down, and stop a running node to give it up.

The tests are `TestWaiverSkipsNoOtherMember`, `TestDiagnosisNamesTheRunningNodeWithTheNewestEntry`,
`TestRecoveryWithoutTheNodeWithTheNewestEntryIsRefused` and `TestWaitForARunningNodeIsNotEnded`.

## The wait: no safe fix

Node 2 is down, node 1 restarts, and node 0 has kept running. In a second run, node 0 is cut off for a moment, nodes 1 and 2 commit a write,
node 2 stops, and node 1 restarts with a disk from before that write. Nodes 0 and 1 have the same disks and messages in both runs. Serving
in the first means a stale answer in the second, after one old disk. So the shard gives errors until node 2 returns or an operator decides.
`TestTwoOfThreeNodesServeAfterARestart` is the expected failure.
