# A half-full shard did not resolve an old write ID

Fixed. Found by an independent test: `environment/resolve_refused_in_half_full_shard`. [The fix for old IDs](bug-old-write-id-outcome.md) caused it.

**Symptom.** With 34,000 results and a limit of 65,536, a lost write whose ID was 4 minutes old could be neither resolved nor repeated. Every node answered `shard-full`, while new writes were saved. That breaks S5.

**Cause.** Two faults, of which the script shows the first.

1. Late results last up to twice as long, so they were meant to take at most half of the limit. The check counted all results.
2. Resolving a write that never arrived needs a new result. A shard that fills in a burst has no room until the IDs of that burst expire, so those writes could never be resolved.

**Fix.** A result records that it is late, and only those count toward the half. A shard without room raises `CancelledIDTime` instead of adding a result, and fails every older ID that has none.
That is true, because an ID above the floor with no result was never applied. It applies only to an ID that both the floor and the node's clock show to be 3 minutes old.

The first version asked only the floor, which no wrong clock can raise. But a restore raises it to its own time, so for 16 minutes every ID counted as old.
In an independent test on 3 nodes, a token at its quota resolved one ID from 4 minutes ahead, and 20 of 20 new writes of another token then failed.

| Option | `resolve_refused_in_half_full_shard` | `write_id_floor_lags_after_outage` |
|---|---|---|
| Before | Refused from 34,000 results on | Passes. Late results stop at 524,288. |
| No separate limit for late results | Passes, but only because new writes are refused together with the resolution | Fails. Late results take the token's whole share of 786,432, and its current writes are refused. |
| The same, with `CancelledIDTime` | Not run | Not run; it frees no room |
| Count only late results, with `CancelledIDTime` | Passes. With 49,151 results and new writes refused, all three nodes answer `failed`. | Passes. Late results stop at 524,288. |

The second row was the first guess: the tokens' quota seemed to make the separate limit unnecessary, but it does not separate one token's two kinds of result.

Two options were not built. An expiry time in each result would remove late IDs, but format 6 has stored them, so both lookups would stay. Reserving room for resolutions only moves the limit.

**Cost.** One bit for each result, and one timestamp for each shard. While a token is at its limit, its resolutions also fail other writers' unfinished attempts with an older ID, as from a clock that is over 3 minutes behind.
An ID that is cancelled in this way expires 19 minutes after its own time, instead of 15 after its resolution.

**Tests.** `TestOnlyLateResultsCountTowardTheirHalfOfTheLimit`, `TestFullShardResolvesOldIDsWithoutGrowing` and `TestResolutionAfterARestoreFailsNoCurrentWriteOfAnotherToken`.
