# Behind a load balancer, clients stayed at one faulty node

Fixed. **Found by** an independent test of the clients, with haproxy in TCP mode and with nginx.

| Script | Symptom | Cause | Fix |
|---|---|---|---|
| `browser_stays_at_disconnected_node` | Every call of a page failed for as long as its node lacked peers, although haproxy had marked that node as down. | All attempts share one HTTP/2 connection, which a script cannot close. | Within a minute of a failed `/readyz`, an error from 503 up, or a watch, ends its connection. |
| `client_retries_on_same_connection` | `list` and `changes` sent 12 attempts to a node that answered `format-mismatch`. | Bulk attempts follow each other, and took the same idle connection. | The Go client closes it after such an error, and tries the name's other addresses first. |
| `python_never_hedges_through_one_url` | With one paused node of five, 3 of 15 reads timed out. | A URL had at most one pending attempt. | A read through a single URL is repeated after 0.7 s, then 1.4 s later, and so on. The first value that begins to arrive ends the other attempts. |

All three scripts now exit with 0. A lead of the same test also held: every Python attempt went to the first address of a name, so one silent address failed every read. The repeats now take the addresses in turn.

**Choices.** A node acts on the last health check, not on its readiness, because without a check a new connection may reach it again. Reads of a lost shard close no connection in the client, because the handshakes would load a healthy cluster.
Python does not repeat at the 150 ms of several URLs: each attempt has its own handshake, so at a long round trip the copies of a value would share the caller's link.

**Cost.** An unready node closes up to 100 connections a second. A bulk request for an unavailable shard opens a connection for each attempt. A Python read whose response takes over 0.7 s opens further connections.
On six links with TLS, from 128 kbit/s up and with round trips of 40 to 500 ms, 8 Python reads each of 1 KB to 1 MiB took as long as before, and none failed. On two further links, every read failed both before and after.

**Tests.** `TestErrorEndsItsConnectionOnlyAfterAFailedHealthCheck`, `TestBulkRequestLeavesAFaultyNodeBehindALoadBalancer`, `test_read_through_a_single_url_hedges_around_a_silent_node` and `test_read_tries_the_second_address_of_a_name_whose_first_is_silent`.
