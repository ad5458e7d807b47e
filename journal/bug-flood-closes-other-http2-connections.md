# A flood of HTTP/2 watches closed other clients' connections

**Symptom.** One address flooded a node of 256 MiB with watches, while 50 other addresses each read five times a second. The 25 that used HTTP/2 lost their connections, and many of their new handshakes were refused.

**Cause.** While memory was short, every HTTP/2 connection was closed at its next 16 KiB of input, whatever its client.

**Fix.** Each client may still send 16 KiB a second, divided among its connections. An exemption by the count of connections alone was not built, because a few hundred addresses could then send without a bound.

Each row is one run of about 30 s on a busy machine. The flood repeats each refused watch after a second.

| Flood | Reads without a response, before | After | Peak resident MiB, before | After |
|---|---|---|---|---|
| 12,000 connections with one watch | 94 of 11,163 | 0 of 11,438 | 235 | 236 |
| 4,000 with 8 watches and headers of 7 KB | 47 of 7,851 | 0 of 8,023 | 242 | 235 |
| 2,000 with 32 watches | 65 of 4,805 | 13 of 4,634 | 278, and 298 in another run | 315 |

These runs had a high CPU priority. [A later fix](bug-http2-streams-exceed-memory-limit.md) bounds the memory.

**Test.** `TestShortageOfMemoryClosesOnlyTheHTTP2ConnectionsOfAFlood`.
