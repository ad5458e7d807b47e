# The health check on a node warns behind a load balancer

**Found by** [independent check 10](independent-check-10.md).

**Symptom.** The nodes accept public connections only from a load balancer. `status --check --endpoints BALANCER` exits with 0 on any other machine,
but with 1 on a node, and says that all other nodes fail at their public URLs. Clients are served.

**Cause.** `summarizeProbes` ignores the nodes' URLs only if none of them answers. A node's own URL passes no firewall, so it does.

**Open.** Ignoring the URL of the node that answers the command was rejected: with `--endpoints http://localhost:7000`, the check would then pass while every other node is blocked.

**Tests.** `TestCheckOnANodePassesBehindALoadBalancer` is expected to fail.
