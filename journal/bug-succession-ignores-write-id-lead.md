# A successor disagreed with its predecessor on a write ID from a fast clock

Fixed for a retired predecessor, and open for a lost one. **Found by** an independent test of successors, with IDs that were 60 s ahead. Up to 5 minutes are allowed.

| Script | Symptom |
|---|---|
| `successor_saves_failed_write_with_lead` | An ID was resolved as `failed` before the freeze. After a planned move within its lead, the successor saved the delayed write. |
| `successor_fails_saved_write_with_lead` | A returned predecessor saved an ID. After `retire` and `token import`, the successor resolved it as `failed`. |

**Cause.** The successor [divides the IDs at its present time](bug-succession-disagrees-on-write-ids.md), and the predecessor had decided later ones.

**Fix.** [A history ends only at the last ID that it has decided](write-id-horizon.md). A shard's newest write time now includes cancellations. The restore of a backup already waited for that time, and a retirement is now incomplete until then.
That replaced the rule that a frozen cluster fails no ID that is ahead, which [had to return](bug-frozen-predecessor-fails-future-id.md).

**Cost.** The move takes longer by the rest of the lead, and by nothing with correct clocks. Any token that may write can add those 5 minutes.

**What remains.** A lost predecessor cannot say what it decided between its last backup and a freeze or the disaster. Take two runs with the same backup, in which the successor receives an ID of the present time one minute after its opening.
In one, a correct clock has just made it. In the other, a fast clock made it before the disaster, and the predecessor failed it. The successor has the same disks and messages, so it saves both or neither.
Neither means that no client library can write for 5 minutes after each opening. That was not chosen: the opening is also only as safe as the operator's word that the predecessor [answers nobody](bug-returned-predecessor-serves.md), and creating and restoring a cluster takes time too.

**Tests.** `TestSuccessorSavesNoFutureWriteIDThatItsPredecessorHasFailed`, `TestSuccessorFailsNoFutureWriteIDThatAReturnedPredecessorHasSaved` and `TestTokensOpenNoSuccessorBeforeTheLastWriteIDOfItsPredecessor`.
`TestSuccessorSavesNoFutureWriteIDThatFailedBetweenTheBackupAndADisaster` is the expected failure.
