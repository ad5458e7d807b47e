# On a slow uplink, an import or a restore stored nothing

Fixed. Found by an independent test of the clients: `test2-clients-import-slow-uplink-stores-nothing`, also with `--restore`.

**Symptom and cause.** Each shard sent bodies of 1 MiB in parallel. Below 0.56 Mbit/s for each, all exceeded the node's 15 s, and were repeated unchanged. A restore left the cluster closed.

**Fix.** After such a timeout, a client limits the bytes of all its import requests in progress to a quarter, and raises that limit again while they are fast. Waiting for it does not count against a request's timeout.
Smaller batches alone would not help values of 1 MiB.

**Cost.** Each reduction loses 15 s. A node that hangs also causes one.

**Test.** `TestParallelImportsCompleteOverASlowLink`.
