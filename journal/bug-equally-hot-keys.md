# A few equally hot keys exceeded the load ratio

**Found by** [an independent check](independent-check-7.md) of an earlier version (KB70): 4.42 with 7 keys on 256 simulated nodes, and 5.30 with 16 keys on 1,024.

**It no longer occurs in the simulator.** A key with over 500 reads/s has since got relays of its own. The key counts below span that threshold.
Each run had 36.6 reads/s a node, and measured the first 10 s of a block of a random tenth of the nodes. No read failed. Real nodes were not measured.

| Keys on 256 nodes | 5 | 7 | 10 | 13 | 16 | 19 | 22 | 26 | 32 | 45 | 60 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Load ratio, the worse of two seeds | 1.80 | 1.71 | 1.68 | 1.89 | 1.78 | 2.02 | 2.60 | 2.50 | 2.43 | 2.46 | 2.57 |

| Keys on 1,024 nodes | 16 | 50 | 75 | 90 |
|---|---|---|---|---|
| Load ratio, one seed | 2.08 | 1.64 | 2.20 | 2.03 |

**Test.** `TestEquallyHotKeysStayWithinLoadRatio` in `internal/sim`.
