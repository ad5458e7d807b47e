# How the archive checks a time

**Problem.** `--time` and `--since` select by the cluster's time, which can step, and which a node can lack. [Three wrong answers](bug-archive-stores-wrong-times.md) came from storing it as read.
The rejected options were reasoned about, and not built.

| Option | Why not |
|---|---|
| Store the latest reading instead of the maximum | A backward step of 10 days then unlists the history, and changes keep their wrong times. |
| Require agreement with the follower's wall clock | A backup machine whose clock is a minute off would have no restorable point. Both machines may also use the same wrong time server. |
| Start a segment at every step | Nodes adopt a new time one by one, so the readings alternate, and each batch would start a segment. |
| Lower the stored times after a backward step | If the new time is the wrong one, every base becomes old, and pruning deletes the history. |
| **Compare with the follower's monotonic clock** | Chosen. It needs no correct wall clock: the manifest keeps only the offset, for the next start. |

A difference that lasts for a minute is accepted, because the follower's machine may have been suspended, or the earlier time may have been the wrong one. That is safe in either case:
a forward step leaves an undated range, which does not count toward the retention, and a backward step starts a new period with the same cursor, so no stored time ever changes.

The follower's clock can be the wrong one, so [a difference only makes times doubtful](bug-local-clock-backdates-changes.md), and the manifest keeps that doubt until both clocks agree.

A wrong time in a backlog can look plausible until a later change contradicts it. So an undated range starts at `confirmed_until`, the last time that was current when it was read.
