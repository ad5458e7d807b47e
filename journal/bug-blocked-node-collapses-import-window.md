# One blocked node behind a load balancer almost stopped an import

Fixed. An independent test of the clients found it: `test3-clients-blocked-node-collapses-import-window`.

**Symptom.** With 1 of 10 nodes blocked, an import or a restore slowed to 8 KB/s. [The fix for slow uplinks](bug-import-slow-uplink.md) caused it.

**Cause.** Each timeout divided the window by 4, and the nine requests in between raised it by less.

**Fix.** A timeout reduces nothing if a request of the last 25 s had a rate at which this one takes under 7 s.

**Cost.** A link that becomes slow loses one more timeout before the first reduction.

**Test.** `TestBlockedNodeBehindALoadBalancerKeepsTheImportWindow`.
