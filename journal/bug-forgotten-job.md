# A repetition that finds no record is a new job

Partly open. [The design](jobs.md) predicted two cases, and an independent test of repeated commands saw the third. Without the record, the command overwrites the writes since its first run, and exits with 0.

| The record was | State | Test |
|---|---|---|
| Another token's | Refused, because a token [sees the jobs that share its keys](jobs.md#the-jobs-of-other-tokens). | `TestRepetitionWithAnotherTokenKeepsLaterWrites` |
| Replaced by another restore of all shards | Refused, because [the catalog keeps it](bug-replaced-restore-is-forgotten.md). | `TestRepetitionOfAnEarlierRestoreKeepsLaterWrites` |
| Expired after 72 hours, or displaced by 128 later jobs | Open | `TestRepetitionOfADisplacedJobKeepsLaterWrites`, an expected failure |

**Why the last is open.** Such a command equals the first import of a new file in all that the cluster still knows. Telling them apart takes a record of every job for ever, in state that each member holds in memory.
A filter of fixed size would refuse more and more new jobs as it fills, and refusing new jobs instead of displacing old ones would limit all publishers together to 128 in 72 hours. Neither was built.
