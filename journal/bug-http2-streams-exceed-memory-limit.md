# A flood of HTTP/2 streams can exceed `memory_limit`

**Open.** 2,000 connections from one address each opened 32 watches, and repeated each refused one after a second. A node with a limit of 256 MiB and 32 processors reached 278 to 332 MiB in runs of about 30 s.

**Cause.** net/http allocates a buffer, a request and a goroutine for each stream before any admission, about 15 KB in all. A profile at the peak showed about 18,000 goroutines.
The headers of 32 streams take about 500 bytes, and the input was checked only after each 16 KiB.

**Partial fix.** While memory is short, each read is now [charged to its client](bug-flood-closes-other-http2-connections.md). Eight runs on a busy machine peaked at 230, 242, 247, 249, 255, 255, 260 and 293 MiB, one of them with 6,000 connections.

**What remains.** A burst that starts while memory suffices is not limited. Charging each stream before net/http sees it would need a parser of frames between TLS and net/http, which is not built.

The flood's new connections also displace readers' connections that have been idle for a second, which on a saturated node includes those whose request it has not read yet.
Their next handshakes are often refused. On a machine without free processors, 0.1 to 6% of the other clients' reads got no response, and about a tenth got 503.

**Test.** The expected failure `TestHTTP2StreamsBeforeTheirAdmissionFitInTheMemoryLimit` checks only that nothing limits such a burst.
