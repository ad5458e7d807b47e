# One fsync for each commit

## Problem

In a profile of 64 nodes at 248 writes a second, `fdatasync` took 23% of the CPU time, and the hand-offs around it much of the scheduler's 19%. Each commit synced two files in parallel:
Pebble's log, through Pebble's own goroutine, and a [doublewrite file](bug-log-damage-after-power-loss.md). [A shorter median write](write-cost.md) needed twice as many commits.

## Options

| Option | Verdict |
|---|---|
| Drop the doublewrite files | Damage to the end of the log would again pass as a torn write. |
| **Sync only the doublewrite file, and the log when that file is half full** | Chosen. A start already replayed the batches that the log lacks. |
| Also disable Pebble's log | The files would have to cover every unflushed memtable, for about 2% of a saturated write. Not built. |
| Files of a fixed size | A larger commit would always need two syncs in series, which slow disks cannot afford. Not built. |

The doublewrite file is now the only synced copy of the newest batches, so every kind of damage to it must show. Zeros and the end of the file used to mean "never written".
The files are therefore filled with checksummed sectors before a batch uses them, and `SYNCED` records that they must exist. A directory without that mark opens by the old rule.
Each sync ends at a multiple of 4 KiB, so that it rewrites no page of an acknowledged batch. The timer that synced `SYNCED` every second is gone.

## Gain

`BenchmarkSyncedWrite` with one writer, `GOMAXPROCS=1` and 4,000 commits on ext4, in three alternating runs:

| | Before | After |
|---|---|---|
| µs a commit | 832; 726; 708 | 468; 445; 448 |
| CPU seconds of the process | 1.76; 2.32; 2.18 | 1.46; 1.45; 1.38 |

In the profile of 64 nodes, `fdatasync` fell to 11%, although the commits had about doubled.

## Cost

- After a crash, damage to the newest batches in a doublewrite file used to be repaired from the log. Now the node exits with 78 and must be refilled, as for damage to an older batch of the log.
- A doublewrite file that is replaced after a crash by an older, intact copy of itself cannot be detected. That is an [old disk](bug-old-disks-beyond-k.md).
- Each start writes 2 MiB. A commit that outgrows its file takes one more sync, at most four times for each file.

As before, a disk must write a sector of 512 bytes atomically. A torn sector cannot be told from a damaged one, and is refused.

## Tests

`TestPowerLossBeforeEverySyncOpensWithEveryAcknowledgedWrite` keeps random subsets of the unsynced sectors while the files switch, grow and overflow. It fails if the sync is removed.
`power_loss_damage_test.go` flips, zeroes, truncates and deletes. The reproduction scripts for damaged logs, small disks and slow disks exit with 0.
