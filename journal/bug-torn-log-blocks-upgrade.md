# A torn log of format 1 or 2 was refused

**Found by** a review of the [scan of those logs](bug-log-damage-after-power-loss.md).

**Symptom.** After a kill or a power loss during a write, the next release exited with 78.

**Cause.** The scan took every invalid chunk for damage.

**Fix.** A torn write leaves whole sectors unwritten, so the scan accepts an invalid chunk unless one of these holds:

- All of its sectors were written, as its header or the next intact chunk shows.
- One bit makes it valid.
- The file ends inside it, and not at a sector boundary.
- Later chunks show two further syncs, or the log was closed.

**Cost.** In these formats, damage to several bits in the last three commits of a crashed node can equal a torn write, and then gives an [old disk](bug-old-disks-beyond-k.md).

**Open.** Three rare tears are still refused, because damage is their likelier cause: one while the log is closed, one in the chunk that crosses a reused file's old end,
and one before three intact chunks of a database's first log. The previous release opens those, as the error says, with its warning that the directory then counts as an old disk.
No scan can fix that. These formats record no synced position outside the log, so each tear has the same bytes as a synced log with a zeroed sector or a truncation.
To accept it would [open a log that has lost acknowledged writes](bug-damaged-log-opens-silently.md).

**Tests.** `TestTornLogOfAnEarlierFormatOpens`, and the expected failure `TestTornLogThatEqualsADamagedLogOpens`, with all three tears.
