# Steady jitter between sites slows writes, and at times refuses them

**Open. Found by** an independent test of the changes for longer routes (`jitter_between_sites_refuses_writes.py`). The release does not have it.

Five nodes at five sites had round trips of 120 to 240 ms, with no loss and no full link. One of them got 2.4 to 3.6 MB/s of PUTs of 20 or 60 KB, as plain HTTP.
In 6 of 14 runs, over 1% got 503, and once 36%. The release refused at most 0.5%, and so did the same mean delay without jitter. The median write took 1.0 to 1.5 s, against the release's 0.6 s.

**Cause, from the code.** [The window of writes](bulk-window.md) halves when one ping exceeds its least delay by 10 ms or a quarter. A node without a near peer pings distant ones, whose jitter exceeds that.

**Fix left to try.** Add the pinged peer's measured jitter to that threshold, and repeat [the runs on busy links](busy-links.md), whose pauses look like jitter too.

**Test.** `TestSteadyJitterDoesNotFillTheQueueOfWrites` is an expected failure. A first version sent one long backlog, and showed no difference: only a steady load does.
