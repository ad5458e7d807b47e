# A batch and a finalization could take down more nodes than their limits

**Found by** a review of the operator's tools, and shown by unit tests of the checks.

| Symptom | Cause | Fix | Cost |
|---|---|---|---|
| A batch had 6 of 200 nodes, and could have 12%. The guarantees allow 2% beside an attack. | Its first host was exempt from the size. | A larger host is divided among batches. | Such a host restarts in several steps. |
| The finalization passed with 12% unreachable nodes and further unready ones. | It counted every reachable node as up. | It uses the readiness of `ok-to-stop`. | It also waits for a refill, if nodes are unreachable. |

**Tests.** `TestBatchSelection`, whose case for a large host asserted the old size, and `TestFinalizationCountsUnreadyNodesAsDown`.
