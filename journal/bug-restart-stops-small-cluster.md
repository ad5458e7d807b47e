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

Assume three things that the guarantees state: any two connected nodes of three acknowledge writes, one node may return with an old disk, and messages may be lost for any time. Take two runs.

1. Node 0 receives nothing for a while. Node 2 stops, and node 1 restarts with its intact disk.
2. Node 0 receives nothing for the same time, in which nodes 1 and 2 acknowledge a write. Node 2 stops, and node 1 restarts with a disk from before that write.

Nodes 0 and 1 have the same memory, disks, clocks and messages in both runs, so any protocol gives the same answers in both. Neither has the write, so in the second run only an error is right.
The first must therefore give errors too, until node 2 returns or an operator rules out the old disk.
`TestRestartWithOneNodeDownIsIndistinguishableFromAnOldDisk` forces both runs, and compares the disks byte for byte. `TestTwoOfThreeNodesServeAfterARestart` is the expected failure.

| Option | What it gives up |
|---|---|
| Node 1 marks its disk at a clean stop. | A snapshot of a stopped node has that mark too. |
| Trust node 0 if it was the leader. | In the second run it was, and was replaced unnoticed. |
| Acknowledge only on all three. | One node that is down stops all writes. |
| Once node 2 is silent, node 1 promises to commit only with node 0. | If the block moves from node 2 to node 0, the shard stops without any restart. The two runs also remain until that promise. |
| Node 1 sends node 0 its last position when it stops. | Nothing, but it helps no crash, and `ok-to-stop` already refuses that planned stop. |
