# Pausing relocation stopped repairs

**Found by** a review of the documented limits (KB67). The runbook suggests a pause during an attack, which left missing copies missing until an operator resumed.

**Cause.** One setting controlled both kinds of traffic.

**Fix.** Repairs continue during a pause, at their rate limit. A drain or a join does not lift that limit then, so a pause still ends all unlimited relocation and repair.

**Cost.** A paused cluster with missing copies uses relocation's periodic byte rate, or 10 KB/s a node. It also counts copies at the ordinary pace after a node change.

**Tests.** `internal/sim/paused_repairs_test.go`.
