# A flood alone fired `ShiftkvReadsFailing`

Fixed. **Found by** flooding one of 20 nodes for 25 s. It refused 4,864 of 32,443 reads, which was 13.7% of the cluster's attempts, while none of a client's 383 reads failed.
The rule divided sums over all nodes, so an attacker could page the operators at will, and hide a real failure behind the alert. `ShiftkvReadsSlow` had the same form.

Both now need their condition at over a quarter of the nodes that have reads. A lost shard or value affects every node, and a flood within the promise at most a tenth.
Omitting the nodes of `ShiftkvNodeFlooded` would not do: a node refuses reads from twice the typical demand, and that alert needs four times.

**Test.** `deploy/alerts_test.yaml`.
