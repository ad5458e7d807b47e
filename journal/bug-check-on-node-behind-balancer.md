# The health check on a node warned behind a load balancer

**Found by** [independent check 10](independent-check-10.md).

**Symptom.** The nodes accept public connections only from a load balancer. `status --check --endpoints BALANCER` exits with 0 on any other machine,
but with 1 on a node, and says that all other nodes fail at their public URLs. Clients are served.

**Cause.** `summarizeProbes` ignores the nodes' URLs only if none of them answers. A node's own URL passes no firewall, so it does.

**Fix.** A URL on the command's own machine, which the addresses of its connection show, no longer counts as a node that accepts clients directly.
An endpoint on that machine then counts as a load balancer only if another node answers there. With `--endpoints http://localhost:7000`, the check would otherwise pass while every other node is blocked.

**Cost.** One more request to such an endpoint. If a load balancer runs on the node itself, and selects that node, the check still warns.

**Test.** `TestCheckOnANodePassesBehindALoadBalancer`.
