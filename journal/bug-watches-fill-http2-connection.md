# 32 watch streams block a browser's other requests at one HTTP/2 URL

Open. **Found by** an independent test of the clients, `watch_streams_block_http2_requests`.

**Symptom.** Through a TCP load balancer, a page with a watch of 1,100 keys stays `disconnected`, and its reads and writes time out. 900 keys work.

**Cause.** A node allows 32 streams on a connection, and a browser waits for a free one instead of opening another connection. A stream follows 32 keys.

**Why it is open.** A higher limit only moves the threshold, and multiplies [the streams that a flood can open before their admission](bug-http2-streams-exceed-memory-limit.md). That was not measured, so it was not tried. Several URLs, or a proxy that ends HTTP/2 itself, should avoid it (not run).

**Test.** `TestReadIsAnsweredBesideManyWatchesOfOneHTTP2Connection` is the expected failure.
