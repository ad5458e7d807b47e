# Frequent maintenance requests starved `offboard` and `rotate`

**Found by** a review of the [cutoffs](../docs/protocol.md#cutoffs). While a script requested a rotation every second, neither command ended in 60 s on 5 real nodes. The departing person cannot do this, because the first step revokes their tokens.

**Cause.** Each request moves the cutoff 3 s ahead, and a group counted no request before the newest cutoff had passed. A shard also reports only its newest relayout as complete, so repeated relayouts hid the completion of an earlier one.

**Fix.** A leader keeps the request that it waits for, which is as safe as a leader whose catalog lags. `offboard` notes an epoch that each shard drew after its request, and also accepts that no object is older.

**Cost.** Such a script now causes a rotation about every 3 s, as it asks.

**Tests.** `TestFrequentRotationRequestsDoNotStarveARelayout`, `TestLaterRelayoutsDoNotStarveAnOffboarding`.
