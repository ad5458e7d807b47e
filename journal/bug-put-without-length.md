# A PUT with no length header stored an empty value

**Found by** an independent test of malformed requests.

**Symptom.** A `PUT` with neither `Content-Length` nor `Transfer-Encoding` got 200, and replaced the value with an empty one, even if bytes followed. `curl -X PUT URL` without data sends such a request.

**Cause.** RFC 9112 gives that request no body, and the node took the implied length of 0 for a declared one. An HTTP/2 stream that ends with its headers had the same effect.

**Fix.** A value or an import needs `Content-Length` or `Shiftkv-Size` also if it is empty, and gets 411 otherwise.

**Cost.** An empty value from curl needs `--data-binary ''`.

**Tests.** `TestHTTP1PutWithoutALengthKeepsTheValue` and `TestHTTP2PutWithoutALengthKeepsTheValue`.
