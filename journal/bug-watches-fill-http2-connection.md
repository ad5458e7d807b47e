# 32 watch streams blocked a browser's other requests at one HTTP/2 URL

**Found by** an independent test of the clients, `watch_streams_block_http2_requests`.

**Symptom.** Through a TCP load balancer, a page with a watch of 1,100 keys stayed `disconnected`, and its reads and writes timed out. 900 keys worked.

**Cause.** A node allows 32 streams on a connection, and a browser waits for a free one instead of opening another connection. A stream follows 32 keys.

**Fix.** The response that gives a connection's last stream to a watch also sends GOAWAY. The client keeps its open streams, and connects again for its other requests.

| Option | Result |
|---|---|
| A higher limit | Not built. It only moves the threshold, and the connection's window could no longer be the sum of its streams' windows. |
| GOAWAY while some streams are still free | Not built. It would change the behaviour of connections that work today. |

**Cost.** Such a page has one more connection for each 32 streams. Beside 31 watches, a browser's other requests still take turns on one stream.
An independent test found that Python's `httpx` ends all streams at any GOAWAY, so it now holds 31 watches on a connection instead of 32. Chromium, Firefox, Go, Node.js and haproxy keep theirs.

**Test.** `TestHTTP2ConnectionThatIsFullOfWatchesRedirectsOtherRequests`. It replaces an expected failure that forbade a second connection, and uses a client that waits for a stream as a browser does.
