# An ID was reported as expired before the first floor was lowered

Fixed. A lead of an independent test of the core, reproduced in the simulator.

**Symptom and cause.** After `cluster init` with a fast clock, the first write ID floor is in the future until the leader lowers it. Meanwhile a current ID resolved as `expired`, which is final, although a delayed copy could take effect afterwards.

**Fix.** While a shard has its first floor, and the creation time may be in the future, members refuse a write or a resolution below that floor as unavailable.

**Cost.** Those requests are retried until the correction commits.

**Test.** `TestIDBelowACorrectableFloorIsNotReportedAsExpired`.
