# The change feed

## The problem

A mirror had to list all keys again to find a change, and nothing recorded who had changed a key. A member's history ended at each rotation, superseded values were deleted
within 90 s, and a version is no cursor, because an import commits one that it took earlier. The feed had to add at most 15% to a write's CPU time, and keep A6.

## Where the values are

| Option | Cost | Verdict |
|---|---|---|
| Each segment holds its values | Every value is stored twice: 16 further copies, about 12 datagrams on the 46 of a write (calculated). Imports would double. | Not built |
| **A segment refers to a value that has copies, and holds only one that was overwritten before its offload** | 52.5 datagrams a write instead of 45.8 in `TestWriteCost`, where half of the values are overwritten | Adopted |
| **Also, 8 copies of a segment, under a random name** | 48.3 datagrams. A value has 16 copies because an insider can locate 8. | Adopted |
| 6 copies | About 1 datagram less. With 12% of the nodes down, one of the cluster's 90,000 segments would be unreachable with odds of a quarter (calculated). | Not built |

References need the superseded values to stay.

| Option | Verdict |
|---|---|
| Leave them to the watermark | That follows relocation, so the disks would keep 24 hours of writes: twice the data. |
| List them in a segment, and delete them when it expires | A flush finds them outside the state machine, so each would cross the log to 37 members. |
| Each holder delays the deletion | 16 disk records for each value, and an asynchronous scan that the disk does not offer |
| **The node that would delete them queues them on its disk** | One record for up to 512 values, and no message. The watermark collects what a lost disk leaves. |

A bit of the seed marks the values of writes and imports. Age alone would also retain pages and relocated copies, which is all data many times over with a short relocation period.
An object of an earlier format has a random bit there, and so may stay for an hour if it was placed within the last one.

## Imports

A swap had only the hashes of its keys. A segment written by the importer needs rows out of order, and would add one for each small request.
So at first every swap carried its records, and one path served writes, imports and restores. An import of 60,000 keys of 1 KB, in three alternating runs of c4a8c1ae and 1783f086 on an idle machine:

| Nodes | Duration, s | CPU time of the nodes, s | Bytes on loopback, MB |
|---|---|---|---|
| 3 | 2.0 to 2.2, and 2.1 to 2.2 | 4.9 to 5.7, and 5.5 to 5.9 | 210, and 238 |
| 32 | 4.9 to 5.4, and 5.5 to 6.1 | 39.4 to 43.0, and 47.0 to 49.4 | 1,248, and 1,449 |

A value of up to 128 bytes has no object, so the swap and a segment each repeat it besides its page. An import of 1,000,000 keys of 100 bytes into 3 nodes, in three alternating runs on a busy machine:

| | CPU time of the nodes, s | Duration, s | Peak RSS of a node, MiB | Disk of a node, MiB |
|---|---|---|---|---|
| bbe4acc0 | 16.3, 9.2, 8.6 | 70.1, 8.5, 5.5 | 87 to 108 | 172 to 179 |
| 522e363c | 23.7, 20.7, 19.8 | 20.4, 12.5, 8.7 | 160 to 178 | 295 to 306 |

A profile showed no single cause: appending to the change log took 6% of the CPU time. Three such imports in a row raised the peak RSS to 228 MiB.
The cost followed the bytes: the nodes allocated 10 GB, because each record was copied through the log, the tail, the snapshots of the tail and a segment.

| Option | Verdict |
|---|---|
| Fewer allocations on that path | Not built. The bytes would still cross the network and Pebble, which took most of the time. |
| A change refers to the page | Not built. It would keep 16 KiB for a swap of one key, and need a row for each page. |
| **From 256 KiB on, the importer stores the segment, and the swap has its reference** | Adopted. Rows may then follow changes of the tail, so a reply and a run of the keeper end where the other kind begins. Smaller swaps keep their records, which limits the rows. |

Both forms stay. Segments alone would add a row for each small request, of which a shard keeps 16,384, and records alone cost the CPU time below.

The same import, in three alternating runs on a busy machine:

| | CPU time of the nodes, s | Duration, s | Peak RSS of a node, MiB | Disk of a node, MiB |
|---|---|---|---|---|
| bbe4acc0, without the feed | 10.5, 10.3, 10.7 | 9.1, 8.0, 6.9 | 105 to 112 | 171 to 172 |
| dbbab962, records in the swap | 24.5, 24.2, 25.4 | 13.9, 10.2, 11.2 | 170 to 185 | 292 to 298 |
| Segments by the importer | 14.2, 16.1, 16.7 | 9.8, 8.0, 13.0 | 172 to 182 | 284 to 287 |

Most of the remainder is the transfer and the storage of the second copy. The guess that the tail caused the RSS was wrong: 3,000,000 keys took 193 MiB, against 128. [The window caused it](bug-import-exceeds-memory-limit.md).
In one further run, on an overloaded machine, the import took 169 s and 40.9 s of CPU time. The segment's put then had a timeout of 3 s, after which the swap carries its records. It now has the 10 s of the pages, but that cause is a guess.

## A new cursor

| Option | Verdict |
|---|---|
| Note the position, scan, and then replay | Versions repeat and go back, and a scan of 200 million keys outlasts the retention. |
| Return changes only for the keys that the scan has passed | It omits the changes of the other keys during the scan. |
| **Return all changes, and scan only the keys with a version from before the start** | Adopted. A page is read only with all changes up to its view, which decides an import with an earlier version. |

The first version returned keys in the response that gave a cursor its position. A consumer that crashed before storing it would have kept a key that was deleted before its second start.
That response is now empty.

## Who stores a segment

At first the leader did. A segment is a burst of about 400 datagrams, and `TestWritesRecoverWithinTenSecondsAfterAnOverload` began to fail. These are the saved writes of 5,000, for the seeds 1 to 8:

| Variant | Least | Seeds under the limit of 4,500 |
|---|---|---|
| No segments | 4,966 | 0 |
| The leader stores them | 3,378 | 4 |
| It waits while it is congested | 4,042 | 4 |
| Also, holders share the sync | 3,198 | 5 |
| **The members take turns, and holders share the sync** | 4,619 | 0 |

Turns raise `TestWriteCost` from 48.3 to 49.0 datagrams. At dbbab962 it has 48.7: the puts rose from 7.6 to 11.4, and 1.1 for deletions fall after the measurement, because of the retention.
The rise matches 8 copies of the overwritten half of the values, so the former limit of 47.5 would need 5 copies (calculated).

## Results

The CPU time is that of all nodes for a write of 1 KB, in µs, with `shiftkv-lab bench --mix put --keys 20000 --warm-up 22s` and Zipf keys. The retention was set to 5 s, so that the
delayed deletions fall within the measurement. Without a consumer:

| Cluster | Without the feed | With it | By the medians |
|---|---|---|---|
| 3 nodes, 8,000 writes/s, c4a8c1ae and 1783f086 alternately on an idle machine | 474, 437, 451 | 501, 479, 452 | +6% |
| 32 nodes, 2,000 writes/s, the same | 1,748, 1,721, 1,817 | 2,127, 2,074, 1,884 | **+19%** |
| 32 nodes, 1,500 writes/s, 84e1b634 with and without its appends and its queue, both at once on an overloaded machine | 2,264, 2,524, 2,749 | 2,427, 2,797, 2,933 | +11% |

The second row misses the target, and precedes the turns and the shared syncs. The third has both, but is noisier. A profile of the second row shows no single cause: about 1% each for appending changes, handling the puts of segments, and larger snapshots, and 2% each for the garbage collector and Pebble.

Six further pairs ran bbe4acc0 and a6374f59 at once, on 32 nodes at 1,000 writes/s, with a load average of 100 to 220 on 32 cores. A write cost +1%, -6%, 0%, +3%, +11% and +22%, and the first pair was saturated.
That spread neither confirms nor refutes the target. So the same two clusters ran alternately on an idle machine of 32 cores, at 2,000 writes/s for 15 s, with bbe4acc0 and 46657d86.
A write cost 1,961, 1,950, 1,943 and 2,092 µs without the feed, and 2,298, 2,184, 2,308 and 2,382 µs with it. That is **18%** by the medians, so the target is missed, and the turns and the shared syncs saved no measurable CPU time.
The commits also differ by the watches and the other work between them.

`TestMaintenanceBytes -maintenance-writes 5000` at the same two commits gives 224 and 230 KB/s a node with uniform writes, and 162 and 171 with Zipf writes. Its run fills about two thirds of the segment table.

`shiftkv changes --follow` ran beside `bench --rate 20000` on three nodes of an idle machine, six times. The nodes saved 17,400 to 19,800 writes/s, which is their limit.
The lag from a change's `time` to its line was 0.46 to 0.55 s at the median, and 0.77 to 0.82 s at p99. Another cursor then read the same 300,000 changes in 4.9 to 5.9 s.
With 6 of 64 simulated nodes blocked, the leader among them, the p99 was 0.54 s.

Not measured: the memory of a node at 4,096 nodes, and a consumer of 128 shards on real processes.

## Checks

3,900 seeds ran with two consumers each. Three of the first 600 expired a cursor within the retention of an hour. In the one that was traced, a majority of the clocks were wrong by weeks, and the other two
had one and two nodes. The check now allows that case. Each of 17 faults that were planted in the feed's code fails a scripted test, after two of those tests were extended.
