# A probe that another node answered misled two safety checks

**Found by** a review of the [fix for shared URLs](bug-shared-url-marks-lost-node-running.md).

**Symptom.** Behind a load balancer, a running node without peer links passed as lost in `node remove --lost-shard`, `node recover-without` and `backup salvage`. After a cancelled replacement, a dead node with the URL of its successor counted as running, so `node remove` began a drain that could not end.

**Cause.** The first check took one answer of another node as proof that this one is down. The second took it as proof that it runs.

**Fix.** The first repeats such a probe up to 64 times. The second asks the node's peers. A node that neither its peers nor its load balancer reach cannot be told from a dead one.

**Cost.** Up to 64 requests to a shared URL.

**Tests.** `TestRunningNodeBehindALoadBalancerIsNotLost`, `TestRemovalDoesNotCountADeadNodeWhoseURLAnotherServes`.
