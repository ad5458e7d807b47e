# A restarted node with a slow clock accepted an expired token

**Found by** a review of the clocks (KB31).

**Cause.** Before its first measurement, it used its own clock.

**Fix.** It measures the cluster time first, and otherwise answers 503 to a token that expires.

**Test.** `TestNodeWithoutClusterTimeAcceptsNoExpiredToken`.
