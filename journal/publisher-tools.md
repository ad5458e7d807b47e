# A client, a description and recipes for publishers

A CMS had no client, and a plain request through a blocked node hangs. The example also replaced its only key at a rotation,
and recommended a token prefix that could not write an index. No option below was timed: the choices are about size and safety.

## The Python client

| Option | Decision |
|---|---|
| Port the whole hedging policy | Rejected. It serves readers at high rates, and would be a third copy to keep equal. |
| One node at a time, with a timeout | Too slow for a read's 2 s. The shell and PHP recipes use it, because they only publish. |
| A fixed schedule, with a thread and a connection for each attempt | Chosen. Calls share no state, so threads and forks are safe. Each call pays for a handshake, and 150 ms for each silent or failing node that it meets. |
| Resolve a write in the last fifth of its timeout, as the other clients do | Written, then removed. A repeat gets the same answer while the shard works, and a resolution is wrong for a reused or removed ID, which needed special cases. |
| Discover the cluster ID by majority | Rejected. A publisher's token names the cluster, and so does the endpoint list. |

A losing attempt is ended through a duplicate of its descriptor. `SSLSocket.shutdown` drops the TLS object first, so a thread that is still sending could continue in plain text.

## The key record

A token has one prefix. `newsrooms/NAME/` covers the index, but it also covered the key record, so a stolen publisher's token could have added a key.
The record therefore moved to `keys/NAME/signing`. It lists all keys, which makes a rotation one conditional write and leaves the manifests' format unchanged.
A key ID in each manifest would save a verification for each earlier key, and was not worth a second format.

## The OpenAPI test

Checking a few responses against the description finds no stale entry. So the test sends every operation through one list of faults, on a fake backend,
and requires the same sets of statuses and headers on both sides. 408 and 500 are only the `default` response, because the first takes a real timeout and no request causes the second.
Query parameters are compared for the routes that have a table of them, and not for reads and writes of keys.
