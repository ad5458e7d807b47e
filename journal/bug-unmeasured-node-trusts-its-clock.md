# A node without the cluster time decided by its own clock

Fixed. Found by independent tests of the operator's tools and of the core, and by reading the journal.

A node that restarts while one node is down and one clock is off may be unable to measure the cluster time. It then used its wall clock.

| Script | Symptom | Test |
|---|---|---|
| `unmeasured_node_sets_token_expiry` | `token create --expires 5s` made a token for 30 days. | `TestUnverifiedClockExtendsNoTokenLifetime` |
| `fast_clock_expires_valid_token` | A valid token got the final 401. | `TestTokenExpiryFollowsTheBoundsOfTheClusterTime` |
| `slow_clock_shortens_saved_result` | `saved` became `expired` after 14 s. | `TestSlowUnverifiedClockShortensNoResult` |
| Simulator only | A change was dated an hour ahead, if neither its proposer nor the leader had the time. | `TestChangeIsNotDatedByAnUnverifiedClock` |

**Fix.** [Time bounds](time-bounds.md).

**Cost.** Such a node answers 503 to a token with a short lifetime, and to an import whose ID it cannot check. While its bounds are over 3 minutes apart, its writes have late results, which may take only half of a shard's limit.

`TestNodeWithoutClusterTimeDoesNotTrustItsClock` expected 503 after a backward step. The readings before and after the step now prove the ID current, so the test requires that write to succeed, and the 503 after a restart.
