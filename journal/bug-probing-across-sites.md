# Probing by packet loss finds a group that spans sites

**Open. Found by** the measurements of [reads across sites](distance.md#probing), which caused it. No release has it.

**Cause.** Each site has its own member for a slot, so a timed read tests a ninth of a group of 27 for each slot, at three sites at once. A leader notices an
attacker who blocks nodes, and rotates early. It does not notice one who only makes them lose some packets, because that looks like a lossy network.

Members in the attacker's best 10% of 256 simulated nodes, on five seeds, with sites 30 ms apart. The majority is 14.

| Loss at the probed nodes | Life of the group | Members |
|---|---|---|
| 100% | 7 to 8 s, ended early | 4–10 |
| 50% | 7 to 14 s, ended early | 8–10 |
| 15% | 45 s | **15–19** |
| 15% | 13 s, as with an epoch of 10 s | 6–12 |

Probes that delay packets should work too, and were not tried. Neither was this attacker tried in one data center, or at 4,096 nodes.

**Attempts.** Counting every lost ping would detect it, but a network that loses 1% would then always count as probed (calculated). [The journal](distance.md#probing) has the other options.

**Test.** `TestProbingByLossStaysBelowAMajorityAcrossSites` in `internal/lab/probing` is an expected failure.
