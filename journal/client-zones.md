# Near zones

## Problem

With three regions, two thirds of the readers paid for a distant node. But an attacker can block a whole region, and a reader that keeps to it would miss.

## Options

- Measuring nodes at random needs no change of the endpoint list. It takes 12 handshakes to find a near node with 99%, in every cluster, and cannot tell which spares fail together. I did not build it.
- **Chosen:** the list names the zones, which latency reveals anyway. A client probes one node in each, from its second answer on. A list with one zone causes no probe.

An attacker can make a zone seem farther or down, but none nearer. The near zones hold at least a quarter of the nodes, which bounds their share of the requests.
Every repeat goes to the zone that its call has tried least. After three losses in a row, first attempts leave a zone until a probe or a hedge gets an answer there.

## The model

4,096 nodes in three zones that are 30, 120 and 150 ms apart. A node takes 50 ms. The block covers one zone and a tenth of the others, and its first 5 s have 40,000 reads.

| Case | Without zones: misses; median; p99.9 | With zones |
|---|---|---|
| No fault | 0; 74; 265 ms | 0; 55; 152 ms |
| Block, Go | 0; 90; 1,265 | 0; 71; 897 |
| Block, browsers | 17; 98; 1,678 | 0; 71; 896 |
| Block, 6 busy clients | 0; 94; 953 | 0; 69; 792 |
| Block, cold Go readers | 1; 296; 1,642 | 0; 239; 749 |
| Block, cold browsers | 0; 420; 1,703 | 0; 391; 1,348 |

## Real nodes

One valid run of 48 nodes, with zones 30, 80 and 150 ms apart, blocked all nodes of the farthest zone for 15 s. None of 78,000 reads missed, that zone's readers included, and p99.9 was 440 ms during the attack.
The median was 39 ms in the two near zones, and 115 ms in the third. No run without zones was made for comparison.

## Limits

A client's first reads go to any zone. Readers that are all near one of three zones give its nodes three times their share of client requests. A list with over 16 zones counts as one.
