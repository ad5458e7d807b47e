# Time bounds

**Problem.** `GetTimestamp` returned the cluster time, or silently the wall clock before the first measurement. Each of its about 30 callers had to remember `HasClusterTime`, and independent tests kept finding one that had not:
[tokens, results and changes](bug-unmeasured-node-trusts-its-clock.md), and earlier the feed and placements.

| Option | Verdict |
|---|---|
| One more check for each find | This had been the method. |
| A node is not ready without the cluster time | With one of three nodes dead and 2 s of skew, a restart would stop the cluster. |
| Accept a wider measurement | A reset's write ID floor relies on the nodes' times being within 3 s. |
| Only `(time, isMeasured)` | Safe, but two zones that are 2 s apart would still refuse every token with an expiry. |
| Remove the accessor, and offer the bounds that a failed measurement has found | Chosen. Only this one was built. |

**Rule.** No accessor hides a missing measurement.

| Accessor | For | Without a measurement |
|---|---|---|
| `GetClusterTime` | Work that can wait | Zero and false |
| `GetTimeBounds`, `HasPassed` | Decisions | The caller must choose a bound. |
| `GetRecordedTime` | Stored times | Within 2 minutes, or else the lower bound |
| `GetSlotTimestamp` | Turns | An integer that cannot be compared with a `Timestamp` |
| `GetUnverifiedTimestamp` | Six uses whose error is harmless | The wall clock within the bounds. The linter requires a reason at each call. |

The audit also changed uses that no test had shown: the epoch of a generation switch, the newest write time of a backup, the choice of administrators that a lost revocation spares, pending stops, and the write ID floor's catch-up.

**What remains.** A lower bound can be early. A write with an ID is refused if it is over 5 minutes ahead of that bound, which limits the error of a change's time to that.
A node to which no majority has ever replied records its wall clock, but accepts no write. Tickets, the audit log and the check for the last administrator use the unverified time.
