# A fast clock at `cluster init` expired every write

**Found by** the independent test of the core: `test2-core-creation-clock-expires-writes`.

**Symptom.** With that clock one hour ahead, a healthy cluster answered every write with 410.

**Cause.** The first write ID floor is the cluster file's `created_at` less the retention, and a floor never decreased.

**Fix.** If `created_at` is over 1 minute ahead of a majority of the members' clocks, the leader commits a lower floor. It applies once, and only to a floor that has never moved, so no result has been evicted.
Another first floor was no option: members of existing clusters must derive the same first state.

**Cost.** One field in the floors. The floor of a new cluster whose nodes' clocks are all slow lags after their correction, as after an outage.

**Tests.** `TestClusterCreatedByAFastClockAcceptsWrites` in `internal/sim`, and `TestOnlyAnUnchangedGenesisFloorIsLowered` in `internal/protocol/index`.
