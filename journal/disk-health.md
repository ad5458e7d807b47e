# Lost, stalled and full disks

## A deleted data directory

An fsync of an unlinked file succeeds, so nodes without a data directory kept acknowledging writes.

| Option | Result |
|---|---|
| A timer that looks for the directory | Not built: it acknowledges writes until it fires, and wakes idle nodes. |
| The link count of the open log | Not built: it misses a moved or replaced directory. |
| `stat` of the log's path before each write, comparing inode and size (chosen) | 3 µs beside a synced write of 1,000 µs, on a busy machine. It also finds truncation, which a check after the write cannot. |
| A listing against the known files, at most once a second during writes (added) | 0.6 ms for 500 tables. It covers tables, older logs, markers and `IDENTITY`. |

Pebble also opens a database whose logs were all deleted, so `Open` now refuses that. Neither check sees a file that is overwritten in
place at its full size. That is an old or a damaged disk at the next start, which the protocol tolerates within k.

## A stalled disk

A member whose fsync hangs still answers barriers, so it counted as active. Watching the write queue misses an idle node. Each node
report therefore makes a synced write, with a timeout of 1 s. `/readyz` is public and must not cause writes, so it watches the queue.

## Space after deletes

Three nodes, and 800 values of 256 KiB, all deleted: no space was freed. Nor did deletes make a full cluster writable.

1. Tombstones are small, so `recent` never exceeded its budget and no page was rewritten. A page is now flushed once a quarter of its
   keys have tombstones. A flush of idle shards was rejected, because any trickle of writes defeats it.
2. A full disk refused the new page. A page that frees space may now use three quarters of the reserve.
3. Pebble compacts only under writes. Deletion notices now carry sizes, so its statistics know the garbage, and the store compacts
   above a quarter of its size. Counting tombstones instead would confuse Raft entries with values of 1 MiB.

Each node now goes from about 240 to 45 MiB, mostly recycled logs.

Deleting 90% of the keys on full 300 MiB file systems then worked at once. Deleting 20 or 50%, with a relocation or a restart, did not:

| Step | Result |
|---|---|
| The three changes above | One table of tombstones spans the store, so its compaction needs space for all live values. At 50% one node of three freed its space, and at 20% none did. |
| New tables end where existing ones start | Space was freed. The relocation then overran the measurement of free space, which was 1 s old: 3 of 6 nodes exited on a full disk. |
| Queued writes count as used, a compaction aborts before the disk fills, and a full node stores its deletions | Writes resumed in 4 of 6 variants. A relocation whose page was refused left its copies. |
| Such a page may use the reserve, and the copies of an unproposed swap are deleted | A flush still overflowed in 2 of 9 runs: a new log takes as much as its table. |
| Pending writes count twice | Writes resumed in 11 of 11 runs, two of them on 2.6 GiB with the whole reserve. |
| Draining level 0 table by table (dropped) | No clear gain in 12 runs. Level 0 became deeper. |
| Memtables of 2 MiB on small file systems (dropped) | No gain in 12 runs: compactions of level 0 still had over 50 MB. |

What remains: Pebble prefers its own compaction of level 0, here 50 to 60 MB, to a manual one. A reserve of 256 MiB fits that, and
one of 30 MiB does not, so single nodes on the small file systems stayed full. A node that is down while deletions are sent keeps
those copies until the watermark passes them, within about a relocation period.

## Warnings that no default can remove

- A node without TLS serves reads in plain text, which the network can alter. It cannot obtain a certificate that readers trust, and a
  proxy may terminate TLS for it. It refuses tokens on such connections.
- A disk that acknowledges an fsync without performing it cannot be told from a fast one. It counts as an old disk.
