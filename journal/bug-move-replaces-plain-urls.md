# A move replaced a load balancer's URL

**Found by** independent tests of the clients: `successor_cache_replaces_proxy_url` and `retirement_replaces_load_balancer_url`.

**Symptom.** A client that could reach only HAProxy adopted the successor's node URLs, from its cache or from the retired cluster. All later calls timed out.

**Cause.** The first 421 decided for good which URLs the client had, and the cache did not record that decision.

| Option | Verdict |
|---|---|
| Save whether the URLs were kept | It leaves the client that met the retired cluster, and needs a new format of the cache. |
| Add the plain URLs to the successor's | A random attempt would almost never pick one among 4,096. |
| Add them as a zone of their own | Built first. Calls succeeded, but one that the load balancer had refused once spent its other 19 attempts on unreachable nodes. |
| **Chosen:** the same, until the plain URLs lead to the successor, and then only those | One rule for a move, a start and an old cache. The cache holds an ordinary list. |

Watches and the Python client have no zones, so every second attempt takes a plain URL. Of three or more plain URLs, two must lead there, or [one address](bug-one-address-captures-client.md) could make itself the only working one.

**Cost.** While a client has both, some attempts go to dead URLs.

**Tests.** `TestFixedURLOutlastsAMoveAndARestart`, `successor-urls.test.ts` and `test_scripted_nodes.py`.
