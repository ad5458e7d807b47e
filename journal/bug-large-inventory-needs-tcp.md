# A refill of small values needed peer TCP

**Found by** an independent test of [the shared scan](copies.md#sharing-the-scan-of-a-refill).

**Symptom.** Of 24 nodes, one that is in no group gets an empty disk while its peer TCP is blocked. After a minute it has 0 of its 2,026 copies, although each fits in
a datagram. It reports the refill, and completes it once TCP works. With 20 real nodes, 7,946 copies were missing after 40 s, and c3d337a had restored all after 10 s. With 3 it succeeded, because a member can ask itself.

**Cause.** An inventory covers 32 pages. Where a node holds a large share of the values, that exceeds the 81 KB that datagrams carry. Before, each reply covered one page.

**Fix.** After a failed batch, a refilling node checks its streams, at most every 30 s. While they are blocked, it asks for one page at a time, from format 8 on.
A limit of 81 KB for all was rejected, because about 5 pages in each batch would slow every refill. So would smaller batches after any failure, such as that of an unavailable shard.

**Cost.** Such a node refills more slowly, and still gets no value or reply of the change feed that needs a stream.

**Test.** `TestRefillOfSmallValuesNeedsNoStream`.
