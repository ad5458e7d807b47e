# Full disks in the small zone stopped every delete

**Found by** an independent test of the disks (`check2-disks-full-zone-refuses-deletes`).

**Symptom.** With zones a, a, a and b, and under a quarter of the reserve free in b, deletes failed from the next rotation on.

**Cause.** Such a node declined all groups, but a delete needs [a member in a second zone](bug-large-zone-commits-alone.md).

**Fix.** If no outside node accepts in two rounds, the probe says so, and that node accepts. Its confirmations report the full disk, and for 5 s after each the leader keeps values out of the log.
Acknowledging deletes in one zone was rejected: the loss of that zone would bring the keys back.

**Cost.** The node uses some of its last space for logs.

**Tests.** `TestFullSmallZoneConfirmsDeletesAndRefusesValues` and `TestFullNodeIsNoMemberWhileItsZoneHasAnother`.

## That fix made small writes time out

A later independent test found that 16 of 24 small writes got 504 after 4 s (`full-zone-times-out-small-writes`). A value that the leader refuses goes to its holders.
That put counted only whether enough disks had space, and so waited for the full zone until its deadline, as it did for large values. The HTTP server then hid the cause, because a proposal had been sent.

A put now fails once every node outside a large zone has refused it as full, and the response is 503 `disk-full`. In the same script, 22 of 24 writes got that, and 2 were saved.
After a refused proposal its `outcome` is `unknown`, as for `shard-full`: a delayed duplicate may still commit. Cancelling the write would make it `failed`, and was rejected. It adds log entries on full disks,
and the same request would be refused for 15 minutes after space was freed.

The tests are `TestSmallWriteFailsAtOnceWhileTheSmallZoneIsFull`, `TestLargeWriteFailsAtOnceOnlyIfTheWholeSmallZoneIsFull` and `TestFullDisksAreNamedAfterARefusedProposal`.
The first requires `disk-full` within 200 ms, and that the write resolves as failed. `TestSmallWriteHasAKnownOutcomeWhileTheSmallZoneIsFull` asks for another outcome than `unknown`, and is an expected failure.

## Open: no space for logs

Below 8 MiB a node still declines groups, because a failed disk write would stop it. If all outside nodes do, deletes fail until one has space or they are removed.
A lower limit only moves the case: a zone that can store nothing cannot keep a delete through the loss of the other.
`TestDeleteIsSavedWhileTheSmallZoneHasNoSpaceForLogs` is the expected failure.
