# On slow disks, a change of leader takes longer than a write's timeout (open)

**Found by** a trace of `disks/kb53_large_write_fails_on_slow_disks --delay-ms=1500` (the rest of KB53).

**Symptom.** With syncs of 1.5 s, 9 of 60 traced writes ended as `outcome-unknown` or `unavailable`. No answer was wrong.

**Cause.** A disk write waits for the running sync and then for its own, so each step takes up to 3 s, and a write has at most 8 s.

| Writes | What they met |
|---|---|
| 5 | A rotation. The seal, the new state, the candidate's term, the votes and the first entries are synced in sequence. |
| 3 | An election, and then a rotation, on an overloaded machine |
| 1 | Holders that took over 4 s for one write |

**Attempts.** [A longer timeout](bug-large-write-needs-two-syncs.md) saved the writes under a stable leader. [One election instead of several](bug-candidate-discards-slow-votes.md) shortened the gap, but 4 of those 9 failed after that fix.
A timeout that covers a whole rotation would exceed the 15 s for which the clients wait.

**Syncs of 700 ms suffice.** A simulated group of 37 with an epoch of 2 s rotates again as soon as it can. Of 80 single attempts in 40 s, 48 to 52 failed on four seeds, and 41 to 57 at 6a75525.

**Tests.** The expected failures `TestWriteIsSavedDuringARotationOnSlowDisks` and `TestRotatingGroupSavesWritesOnSlowDisksAfterAPowerLoss`.
