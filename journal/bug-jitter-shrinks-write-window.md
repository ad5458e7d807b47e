# Steady jitter between sites slows writes, and at times refuses them

**Open. Found by** an independent test of the changes for longer routes (`jitter_between_sites_refuses_writes.py`). The release does not have it.

Five nodes at five sites had round trips of 120 to 240 ms, with no loss and no full link. One of them got 2.4 to 3.6 MB/s of PUTs of 20 or 60 KB, as plain HTTP.
In 6 of 14 runs, over 1% got 503, and once 36%. The release refused at most 0.5%, and so did the same mean delay without jitter. The median write took 1.0 to 1.5 s, against the release's 0.6 s.

**Causes, from traces of [the window of writes](bulk-window.md).**

1. A steady load doubles the window until it lasts for over `bulkWindowLifetime`. It then restarts at 64 datagrams, and needs six round trips to grow again. This needs no jitter, and explains the median.
2. It halves when one ping exceeds its least delay by 10 ms or a quarter. A node without a near peer pings distant ones, whose jitter exceeds that.
3. In the test only: after a rise of the route, some peers keep a distance of zero while others have followed, so their pings differ by the whole route.

**Attempts,** none of which was kept. Each figure is one run of 2,400 PUTs of 60 KB, at 60 a second, on 4 cores of a busy machine.

| Variant | PUTs with 503 | Median in s | The test |
|---|---|---|---|
| No change, beside the runs of A and C | 28; 43; 164; 0; 0; 1 | 1.08 to 1.26 | Fails |
| The threshold includes a quarter of the peer's distance | | | Fails |
| A: no halving within 60 ms of the least whole round trip, where that exceeds 120 ms without queueing | 79; 49; 95 | 1.03 to 1.33 | Passes |
| B: also a lifetime that grows by 8 times that round trip above 60 ms, and no doubling after a window that lasted 200 ms | 0; 13 | 0.62; 0.64 | Not run |
| C: as B, but by the pinged peer's measured distance, and not while [the uplink has a queue](bug-full-uplink-fails-reads.md) | 49; 0; 0 | 0.60 to 0.90 | Fails |

**So a higher threshold alone, the fix first proposed, passes the test and gains nothing on real processes.** B reaches the release's median. By reading, though, it takes a queue that has lasted 2 to 4 s for a long route,
and would loosen the window during a storm on [busy links](busy-links.md). C avoids that, but did not end the refusals.

**Test.** `TestSteadyJitterDoesNotFillTheQueueOfWrites` is an expected failure. A first version sent one long backlog, and showed no difference: only a steady load does.
