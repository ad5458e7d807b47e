# A slow local clock, or a restart after a backward step, backdated archived changes

Fixed. Found by an independent test of the archive, which offset the clock of single processes.

**Symptoms,** all with exit code 0.
1. With correct nodes and a machine that was 9 s behind, `backup undo` selected no change. A follower on such a machine stored a write 6 s too early, and a listed point before it restored it.
2. After the nodes' clocks stepped back by 20 s and the follower restarted, a point before the step restored later writes. The seeded test showed the same for a step while the follower was stopped.
3. `restore --time` refused the start of a range as `backup status` printed it, because the output truncates to milliseconds.

**Cause.** The [check of times](archive-times.md) assumed that its own clock was right. It replaced a time that was ahead with an "upper bound" from that clock, and ended the undated range there.
It also kept the knowledge of a backward step only in memory.

**Fix.** A difference between the clocks proves only that one of them is wrong.
- A change or a base keeps a time that is up to 5 minutes ahead. Beyond that it gets the time of its arrival, because a step of 10 days would otherwise leave no restorable point for 10 days.
- Either opens an undated range, which ends only when the feed has caught up and every shard's time agrees with the follower's. Until then an undo exits with 2. The manifest stores that state, and that of a backward step.
- An undo's clock starts no earlier than a new reading of the cluster time.
- A change that precedes the confirmed time by over 6 s counts as a slow commit only while its shard's time is current.
- `backup status` rounds the start of a range up.

**Cost.** An undo opens one more cursor. A follower that restarts with a clock over 6 s slower than before cannot tell that from a forward step of the nodes, so the points of its downtime are refused.
After a brief forward step of up to 5 minutes, the points up to the stepped time are refused.

**Rejected, by reasoning.** Trusting the cluster at every start would accept a brief step at once, and count it toward the retention. Copying nothing until the clocks agree would risk the changes themselves.

**Tests.** `TestListedPointsSurviveRestartsWithWrongClocks`, `TestPrintedRangeStartIsRestorable`.
