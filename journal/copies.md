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

A refill still visits every row of the shard, but a page's holder filters it: about 400 bytes instead of 12 KB.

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
