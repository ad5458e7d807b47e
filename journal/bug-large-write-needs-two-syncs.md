# A large write needed two syncs in sequence

**Found by** a simulator test (KB53, KB85), which was then relaxed (KB98). An independent test of storage,
`disks/kb53_large_write_fails_on_slow_disks`, showed that every write of 100 KB failed at 1 s for each sync.

**Cause.** The first holders of a value over 64 KiB passed it on only after their sync.

**Fix.** A holder whose sync takes over 50 ms tells the coordinator, and serves the value from memory meanwhile. Only synced copies count, as before.
A repeated request shares the running sync, since a second one delayed the commit.

**Cost.** One more datagram for each slow copy.

**Tests.** `TestSyncsOfALargeValueOverlap`. `TestSlowDisksReceiveFewSpareCopiesOfALargeValue` in `internal/sim` requires a saved write at 2 s again, now in one attempt.

## Syncs of 1.5 s

With `--delay-ms=1500`, most writes of 8 or 100 KB, and some small ones, still ended as `outcome-unknown`.

| Cause | Fix |
|---|---|
| A commit waits for up to two running syncs before its own, after up to two for the copies. A new 4 s for the commit alone was tried, and did not suffice. | If the copies or the node's own syncs take 0.5 s or more, the timeout grows by twice that time, up to 4 s. |
| A follower kept a stall timeout from before the slowdown, and replaced a healthy leader. | A running timeout grows if the follower's own estimate of a sync grows by 0.5 s or more. |

In two runs, 22 of 24 writes were then saved at their first attempt, and 6 of 12 in one run before. The other two reached the timeout.
A later trace found [repeated elections](bug-candidate-discards-slow-votes.md), and [changes of leader that take more syncs than fit](bug-rotation-exceeds-write-timeout.md).

**Cost.** Such a write may take 8 s to report `unknown`. A follower whose disk has just become slow waits up to 4 s longer for a stalled leader.

**Test.** `TestWriteIsSavedWhileEverySyncIsVerySlow`.
