# A refill of small values needs peer TCP

Open. **Found by** an independent test of [the shared scan](copies.md#sharing-the-scan-of-a-refill).

**Symptom.** Of 24 nodes, one that is in no group gets an empty disk while its peer TCP is blocked. After a minute it has 0 of its 2,026 copies, although each fits in
a datagram. It reports the refill, and completes it once TCP works. With 20 real nodes, 7,946 copies were missing after 40 s, and c3d337a had restored all after 10 s. With 3 it succeeded, because a member can ask itself.

**Cause.** An inventory covers 32 pages. Where a node holds a large share of the values, that exceeds the 81 KB that datagrams carry. Before, each reply covered one page.

**Why it is open.** Such a node cannot refill large values either, and already counts as down. A limit of 81 KB would leave about 5 pages in each batch, which would slow every refill and
every start's check of digests in a small cluster. A smaller batch only after a failure needs a new field in the request.

**Test.** `TestRefillOfSmallValuesNeedsNoStream` is an expected failure.
