# One full disk kept every shard closed after a waiver

**Found by** an independent test of recoveries, `full_disk_blocks_waiver`. Of 3 nodes, one was waived and one had 6 MiB free. `node recover-without` timed out, and every read failed until space was freed.

**Cause.** A waiver closes the shard until its [generation switch](generation-switch.md), whose successor needs a majority of accepted probes. A node with under 8 MiB free declined every probe.

**Fix.** A member of a group that a waiver has closed accepts if the further states of all its groups fit, with 2 MiB to spare. Its compactions may have to wait for that space.

| Other option | Verdict |
|---|---|
| Keep the member in the successor without a probe | The descriptor lacks its incarnation, so it would recover again, and need another waiver. |
| Accept without a check | A write to a disk without space ends the node. |
| Serve reads before the switch | A waived node could still replace the history that those reads have seen. |

**What remains.** If the states do not fit, the shards stay closed until the operator frees space. The previous release served at once, but [repeated versions](bug-waiver-repeats-versions.md), which is worse.

**Tests.** `TestWaiverOpensTheShardWithOneFullDisk`. `TestWaiverServesReadsWithoutSpaceForASecondState` is the expected failure.

**The same for an acknowledgement.** In another independent test, `full_disk_blocks_acknowledgement`, two of three disks had 6 MiB free, and `cluster acknowledge-divergence` timed out.
The exception now covers every group that needs a generation switch. `TestAcknowledgedDivergenceServesReadsWithFullDisks` shows it.
