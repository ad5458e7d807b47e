# Verifying, restoring and moving copies

## The problems

- A node could not tell that its disk was an old image. On 40 nodes, 3741562 restarted the 16 holders of one value from old
  images, one at a time. `ok-to-stop`, `/readyz` and `status --check` passed each time, and an export then failed with 3,893 of
  4,000 values. A node with an empty disk was ready before its refill.
- Only the daily relocation restored a copy that was never written, or whose holder stayed away.
- The loss of one of three zones took all copies of about 4 of 200 million values (calculated).
- Replacing one of 21 nodes relocated all data.

## Noticing an old disk

Only the last option was built. The others are calculated for 4,096 nodes, 200 million keys and 5,000 writes/s.

| Option | Verdict |
|---|---|
| Scan the index at each start | 36 GB a start. |
| Scan the pages written since the disk's last epoch | 3 GB a start. Shared between restarting nodes it is 7 to 18 KB/s a node, and after 30 minutes of downtime it is most of the index. |
| Peers remember a counter from gossip | Misses an image that is younger than the last exchange. |
| Compare a checksum of the live copies | Every missed deletion is a false alarm. |
| **Commit each holder's sequence number with the reference** | Exact to one copy, and a current disk reads no page. |

The first design let a process take copies before the comparison. Its new receipts then hide the old ones, and each remedy
needed a commit in every shard at every start. A put now waits for the comparison of its shard, which it starts at once.

The catalog no longer lists refilling nodes. At 16 starts a second every node would sync 32 catalog changes a second, and no
conditional administrative update would commit. The status asks the nodes instead.

In the simulator, 256 nodes with 16 shards restarted 2% of the nodes every 5 s under writes. The 60 starts sent 2,181 inventory
requests, 89 KB with the replies, and inspected no page. At full scale, calculated from encoded sizes, a node receives:

| Part | KB/s |
|---|---|
| 146 bytes of receipts in each flush | 2.0 |
| The same in each write, which is not maintenance | 6.6 |
| Receipts in the state, and 4 bytes in each row | 0.8 and 1.7 |
| 16 starts a second, at 512 requests each | 0.1, or 2.7 if no read shares their barriers |

## Who owns a copy sequence

Receipts are now called copy sequences. At first each node collected them for each shard, and sent all with any proposal until one
committed. That list caused two bugs: [it lost sequences](bug-rejected-proposal-drops-receipts.md), and
[it sent stale ones](bug-intact-disks-refill.md).

| Option | Verdict |
|---|---|
| Count the running operations, and clear the list at zero | A prototype passed the test, but a busy coordinator never reaches zero. |
| An unencoded field in the reference | Not built. The references to a page's values are not in the command, and every row in memory would grow. |
| **A put returns its sequences, and its operation proposes them** | The list, its callback and the statuses that imply a commit are gone. |

An operation could now forget its sequences, so the simulator reads them from the writes to the disks, and fails if the first command
that lists a copy lacks its own. Removing them from writes, merged writes, offloads, pages, relocated values, imports, repairs or
salvage failed an existing test each time. Clusters that start with generated content are not checked.

`TestRefillsAfterRollingCrashes` restarts 30 of 128 nodes with intact disks, while 12 others lose 70% or all of their packets. Before the change,
2 of 12 such runs had 3 needless refills each, and afterwards none had any. Four runs without an attack had none either way. That is weak
evidence by itself: one stale proposal decides a run, and at c3d337a two runs had 18 and 24. Four further attacked runs, with restarts after 1 s and
over 600 relocations each, had no refill after the change.

## Sharing the scan of a refill

A refill had each page inspected for itself: 1.5 million pages for one empty disk at full scale. The 363 nodes above sent five times the read load.

| Option | Verdict |
|---|---|
| A filter of holders in each row | Not built. A node holds a value in about 40% of all pages, and every rotation would copy the filters. |
| A page's holder sends its results to each node | Not built. It also saves only 60% of the messages. |
| The clock selects the batch | Not built. A node that misses one waits for a whole cycle, or scans alone. |
| **A member collects the requests, and inspects the batch that most need** | Below. [The protocol](../docs/protocol.md#refill) has the rules. |

`TestRefillCost` empties disks within 3 s, in the simulator, with one seed. The time until ready includes a fixed 5 s. The last column has all maintenance
bytes of the busiest other node, until the last refill ends. Each cell has the figure before and after the change.

| Nodes, shards, pages | Empty | Attacked | Inspections | Median time, s | Busiest node, KB |
|---|---|---|---|---|---|
| 1,024, 32, 4,450 | 1 | none | 4,450, 4,392 | 8.2, 7.7 | 33, 62 |
| | 1 | 10% blocked | 4,523, 4,877 | 9.6, 7.8 | 41, 69 |
| | 92 | none | 428,413, 11,523 | 8.5, 7.6 | 415, 1,581 |
| | 92 | 10% blocked | 436,807, 13,932 | 9.1, 7.6 | 430, 2,216 |
| 512, 4, 2,668 | 1 | none | 2,668, 2,591 | 7.2, 6.6 | 14, 290 |
| | 1 | 10% lose 70% | 2,707, 2,781 | 8.3, 6.9 | 81, 286 |
| | 4 | none | 10,706, 6,398 | 7.2, 6.6 | 23, 635 |
| | 46 | none | 128,081, 4,890 | 7.3, 15.4 | 393, 1,902 |
| | 46 | 10% blocked | 130,592, 5,909 | 7.5, 15.5 | 321, 2,013 |
| | 46 | 10% lose 70% | 130,387, 6,179 | 7.5, 15.8 | 312, 2,448 |

Four refills of 1.6 s hardly overlap, so they share little. A single refill is faster, as it waits for the next batch while it restores one.

The cost is that the replies meet at one member, and with many waiters a reply is most of its page. So the member changes every few seconds, and
pauses to receive at most 512 KB/s for a shard beyond the bytes of one waiter. Without the pause, the 46 nodes took 6.5 s instead of 15.4 s, but
there were 8,563 inspections, and the busiest node received 5,381 KB. The pause stays, because that member serves reads too.

The worst case is a long scan of one shard. With 1,024 nodes, 10% blocked, and 92 empty disks within 40 s, its 4,445 pages had 22,586 inspections.
The median refill took 82 s, and the busiest other node received 3.7 MB in two minutes, about 30 KB/s.

At full scale, calculated, 363 empty disks need 1.5 million inspections for each of two to five passes, instead of 545 million. A member then receives
about 190 KB/s during its slot of 4 s, which is one in 37. If they all refill one shard, the pause makes that take about 5 minutes instead of 12 s.
The fetches remain, one for each lost copy, and are now most of the requests.

A held request cannot tell a slow member from a blocked one, so a ping goes with the first request to each member and with each repeat.
Refill and scrub had a loop each, and are now one kind of scan.

On 20 real processes with 12,000 values of 5 KB, 8 nodes got empty disks and 8 old ones, two at a time and under writes. Each pair was complete after 6 to 8 s.
All 2,555 sampled copies existed, and the 4 nodes that restarted with intact disks refilled nothing.

## Restoring and moving

Neighbours in the ring commit an absence, because a leader lasts one epoch and cannot watch for ten. New holders fetch their copy,
so a candidate that is down wastes no bytes. The table has the maintenance bytes of draining one node, with 3,000 values of 1 KB
in the simulator. All data is about 53 MB.

| Nodes | The node's share, MB | Add copies and rewrite their pages | **Add copies and list substitutes in the row** |
|---|---|---|---|
| 21 | 2.51 | 8.43 | 3.21 |
| 64 | 0.84 | 6.95 | 1.38 |
| 256 | 0.19 | 6.47 | 0.67 |

The remainder is one read of each affected page. A row holds up to 24 substitutes, and beyond that the page is rewritten.

On 21 real processes with 20,000 values, a replacement cost 449 and 452 MB before, and 42, 50 and 85 MB after, for a share of
17 MB. The machine was overloaded, so the import had left objects with 11 of 16 copies, which the drain restored too.

Three hazards appeared during the design, and each has a test:

- The notice that deletes a late copy can arrive after a repair has listed that node. A holder ignores such notices up to the
  epoch of the last object that it added.
- A repair keeps the page's seed, so a delayed flush would bring back holders that have left. Rows have a revision.
- A substitute applies to every value of a page, so it is used only if each of them has synced that copy.

Relocating at each power of two made the 64th node move all data. That now takes a doubling within one relocation period.

## Zones

Moving one of the 16 copies to another zone would worsen the odds under attack, because an attacker can block the whole of a small
zone. Further copies cannot. Over 2,000 sampled objects, each of two or three equal zones stayed within 1% of its share, and 6
nodes beside a zone of 90 held 1.33 times theirs.

## Warnings that no design removes

| Warning | Why it stays |
|---|---|
| A zone with over 15/16 of the nodes can hold all copies | The others would need room for all data, and that zone holds the groups' majorities anyway. |
| A write or a new group uses fewer zones while the others do not answer | The alternative is to stop whenever a zone is lost. Repairs and the next rotation restore the spread. |
| The odds of an object are not zero | Only a copy on every node survives every choice of 12%. The result is an error, never a wrong value. |
| Disks must honour fsync | If all of them lie and lose power together, no trace of the write remains. |
| `ok-to-stop` is not a lock | Nothing can keep an operator from stopping a process. Two loops cost availability, and no data. |
| Keep draining nodes running | The removal waits until the remaining nodes have the copies, so only destroying the disks loses data. |

## Known gaps

[independent-check-8.md](independent-check-8.md) covers copies of format version 1, late references and damaged copies.
