# `ok-to-stop` counted damaged copies

**Found by** an independent test of the core, on three real processes.

**Symptom.** One bit of a value flipped on two nodes. 25 s later, `ok-to-stop` approved the loss of the third disk, and the value was then lost.

**Cause.** A running node verified a table only if Pebble read it, or if its modification time changed.

**Fix.** A scrubber verifies the checksums of all tables, at 4 MiB/s with bursts of 64 MiB. A pass starts a minute after the previous start, or at its end if that is later.
A health check also starts one, and waits up to a second for it, if the burst covers all tables. Damage starts the existing repair and refill, for which approvals wait.
So does a pass that takes four times as long as it should, as after a pause or on a failing disk.

| Tables of a node | An approval relies on checksums of about this age, at most |
|---|---|
| Up to 64 MiB | Those of the check itself, or of a pass in the last 16 s |
| Up to 240 MiB | 1 minute |
| 1 GiB, about the registry's | 4.3 minutes |
| 100 GiB | 7 hours |

| Option | Verdict |
|---|---|
| A pass on every node for each approval | Not built. A rolling restart of 4,096 nodes has 50 batches, and each would wait for the slowest disk. A check without `--wait` could never pass. It also needs a new field in the request. |
| Reading past the page cache | Not built. A refill reads through that cache too, so a cached block is a usable copy, and each start verifies all tables. |
| A continuous pass, and one at the check where that is cheap (chosen) | It needs no format, so it works before the finalization. |

Each pass also compares the open log and manifest with the checksums of their writes, because damage there would lose the whole disk at its next start. An independent test of disks pointed that out.
A flush replaces a damaged log. A damaged manifest stops the node with 78, since Pebble offers no call that rewrites it. These reads are not throttled: a log has up to 32 MiB, and a manifest about 4.

No check can exclude damage that follows it. The remaining copies cover that.

**Cost.** With 415 MB of cached tables, the scrubber took 102 to 113 ms of processor time in 10 s, which is 1% of a core, and 31 ms for a burst.
Tables that are not cached cost 4 MiB/s of reads. Damage that [stops a node](bug-damaged-block-stops-node.md) now does so at the next pass, instead of at a later read or start.

**Tests.** `scrubber_test.go` and `scrubber_logs_test.go` in `internal/server/storage`.
