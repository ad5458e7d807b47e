# One slow node makes the other node of its site refuse writes

Fixed. **Found by** an independent test, with 10 nodes at 5 sites. The packets to one node waited 100 to 300 ms, and the other node of its site answered 291 and 359 of 600 PUTs of 20 KB with 503. The release saved all.

**Cause.** Both pings of [a window](bulk-window.md) went to the only near peer. Each window waited for that peer's queue, and took its jitter for a queue on the node's own link.

**Fix.** The two pings go to distinct peers, and to a distant one if no second near one is unsuspected. The first reply opens the window. All 600 PUTs were then saved, within 1.1 s.

**Cost.** In a site of two nodes, one ping of each window crosses sites.

**Test.** `TestBulkWindowDoesNotWaitForTheOnlyNearPeer`.
