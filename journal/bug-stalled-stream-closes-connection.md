# A stalled HTTP/2 watch closed its connection

**Found by** a review and an independent test of the clients: `stalled_http2_watch_closes_connection`.

**Cause.** The timeout of a write interrupted the connection, also if only that stream's window was exhausted.

**Fix.** Each write has a deadline of its stream. The connection's timer remains, 2 s later, because `WriteByteTimeout` spares a connection that accepts a byte now and then.

**Cost.** Two messages to the connection's goroutine for each write.

**Test.** `TestStalledHTTP2StreamEndsWithoutItsConnection`.
