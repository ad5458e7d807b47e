# A large write needed two syncs in sequence

**Found by** a simulator test (KB53, KB85), which was then relaxed (KB98). An independent test of storage,
`disks/kb53_large_write_fails_on_slow_disks`, showed that every write of 100 KB failed at 1 s for each sync.

**Cause.** The first holders of a value over 64 KiB passed it on only after their sync.

**Fix.** A holder whose sync takes over 50 ms tells the coordinator, and serves the value from memory meanwhile. Only synced copies count, as before.
A repeated request shares the running sync, since a second one delayed the commit.
Any write still fails if its copies and its commit together take over 4 s.

**Cost.** One more datagram for each slow copy.

**Tests.** `TestSyncsOfALargeValueOverlap`. `TestSlowDisksReceiveFewSpareCopiesOfALargeValue` in `internal/sim` requires a saved write at 2 s again, now in one attempt.

**Open.** With `--delay-ms=1500`, every write of 8 or 100 KB and half of the small ones end as `outcome-unknown`.
`TestWriteIsSavedWhileEverySyncIsVerySlow` is expected to fail.
