# A conditional write was saved unconditionally behind a proxy

Fixed for the libraries and recipes. **Found by** an independent test of the clients, `removed_condition_overwrites_key`.

**Symptom.** Behind nginx with `proxy_set_header If-Match ""` and the same for `If-None-Match`, all three libraries replaced a value although the condition was false, and reported `saved`.

**Cause.** Only those headers had the condition, so the node received a valid unconditional write.

**Fix.** The request ID of a conditional write starts with `conditional-`. A node refuses such a write with 400 `invalid-precondition` if it has no condition, and names the proxy. The write then resolves as `failed`.

| Rejected by reasoning | Why |
|---|---|
| The condition as a query parameter | A node of the previous release refuses an unknown parameter. |
| A copy in a new header | That release's preflight does not allow it, so a browser could not write during an upgrade. A proxy that lists its headers would remove it too. |
| The response repeats the condition | The value is already replaced by then. |

A proxy that removed the request ID would already fail every call.

**Cost.** 12 bytes in a request and in its response. Nodes and libraries of the previous release, and plain HTTP writes without that prefix, are unprotected.

**Tests.** `TestConditionalWriteFailsIfAProxyRemovesItsCondition`, and `test_job_fails_behind_a_proxy_that_removes_conditions` for the four recipes, two of which use the Python and JavaScript libraries.
