# A certificate error made a running node look stopped

**Found by** an independent test of the operator's tools, `certificate_error_hides_running_node`. The only node with a write had lost its peer link, and its certificate had expired or came from an authority that the command did not know.
`node recover-without` exited with 0, and the write was lost.

**Cause.** The probe counted every error as "not running". `node remove --lost-shard`, `node replace --accept-data-loss` and `backup salvage` use the same probe.

**Fix.** That probe carries no secret, so it accepts any certificate. Any problem response of this cluster counts as running, and so does a refused handshake.
A closed connection and a proxy's error page do not, because a load balancer gives those for a node that is gone. The probes of readiness still verify, because they stand for a client.

**Cost.** A proxy that refuses the handshake must be stopped before its node can be given up.

**Test.** `TestAnyAnswerOfANodeCountsAsRunning`.
