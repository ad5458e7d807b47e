# `known_version` removed a write's precondition

**Found by** the independent test of the clients.

**Symptom.** `PUT /v1/kv?known_version=7&key=K` with `If-None-Match: *` overwrote the key.

**Cause.** The parameter replaced the header.

**Fix.** It is added to the header's tags. With `*`, that is a 400.

**Cost.** None.

**Tests.** `TestKnownVersionNeverReplacesAPrecondition` in `httpapi`.
