# A successor disagrees with its predecessor on a write ID from a fast clock

Open. An independent test of successors showed it with IDs that were 60 s ahead. Up to 5 minutes are allowed.
[The rule for successions](bug-succession-disagrees-on-write-ids.md) divides the IDs at the present time, so it misses an ID whose time has not come yet.

| How it shows | Cause, from reading | Test |
|---|---|---|
| The ID is resolved as `failed` before the freeze. After a planned move within its lead, the successor saves the delayed write. | `expireLocalFailure` covers only a frozen cluster, `GetNewestWriteTime` ignores cancellations, and `expireWriteIDs` raises the floor only to the present. | `TestSuccessorSavesNoFutureWriteIDThatFailedBeforeTheFreeze` |
| A returned predecessor saves the ID. After `retire` and `token import` within its lead, the successor resolves it as `failed`. | `setPredecessorState` sets `PredecessorWriteTime` to the present, without `MaxWriteIDLead`. | `TestSuccessorFailsNoFutureWriteIDThatAReturnedPredecessorHasSaved` |

No fix was tried. Adding the lead to both times would refuse writes, or withhold `failed`, for 5 minutes after every move. The predecessor could instead pass on the newest time of any ID that it has decided.

By the same reasoning, it is avoided by waiting 5 minutes after `cluster freeze` before `cluster retire`.
