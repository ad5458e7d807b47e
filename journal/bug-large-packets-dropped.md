# A path that dropped full-size TCP segments counted as healthy

**Found by** an independent check of [the fix for slow links](bug-slow-link-counts-as-blocked-tcp.md), which caused it. No release has it.

**Symptom.** With an MTU of 9,000, the path to one node dropped packets above 8,950 bytes. Each write of 200 kB got 503, and `status --check` exited with 0.

**Cause.** The check sent only handshakes, which fill no jumbo frame.

**Fix.** Its TLS ClientHello has 9 KiB of ALPN names, which the listener ignores. That fits the initial congestion window, and changes no format.

The first version padded every probe. With 12 nodes and 10 Mbit/s between three zones, an independent test then saw 4 to 5 MB for each check, and false reports in 2 of 8.
Only a socket with an MSS above 1,460 is padded now, which gave 0.6 MB and none in 4.

**Cost.** With jumbo frames, 9 KiB more in each direction for each check. On such a link of 10 Mbit/s, that can probably still cause false reports; it was not measured.

**Tests.** `TestStreamProbeNeedsAFullSizeSegment` and `TestStreamProbeIsPaddedOnlyAboveTheStandardSegmentSize`.
