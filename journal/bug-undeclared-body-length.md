# A part of an aborted upload was stored

**Found by** the independent test of the clients: `clients/aborted_streamed_upload_is_stored`, and its lead of a proxy that shortens a body.

**Symptom.** After `curl -T -` timed out, half a value replaced the old one.

**Cause.** curl and haproxy send a regular end of the body when they abort, and the node accepted a body of unknown length.

**Fix.** A value or an import without `Content-Length` or `Shiftkv-Size` gets 411. Both libraries send `Shiftkv-Size`, which no proxy corrects, and repeat a request after `size-mismatch`.
A JSON body needs no length, because its prefixes are invalid. If a buffering proxy adds `Content-Length` to an upload that the sender itself has ended early, the request equals a complete one, and only `Shiftkv-Size` helps.

**Cost.** A streamed upload needs its length in advance.

**Tests.** `TestStoredBodyNeedsItsDeclaredLength` in `httpapi`, and `TestPutRepeatsRequestThatAProxyShortened` in `client`.
