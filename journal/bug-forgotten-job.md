# A repetition that finds no record is a new job

Partly open. [The design](jobs.md) predicted two cases, and an independent test of repeated commands saw the third. Without the record, the command overwrites the writes since its first run, and exits with 0.

| The record was | State | Test |
|---|---|---|
| Another token's | Refused, because a token [sees the jobs that share its keys](jobs.md#the-jobs-of-other-tokens). | `TestRepetitionWithAnotherTokenKeepsLaterWrites` |
| Replaced by another restore of all shards | Refused, because [the catalog keeps it](bug-replaced-restore-is-forgotten.md). | `TestRepetitionOfAnEarlierRestoreKeepsLaterWrites` |
| In a retired predecessor | Refused, because [the token file carries it](bug-successor-forgets-job.md). | `TestSuccessorRefusesTheJobsOfItsPredecessor` |
| In a lost predecessor whose token file is imported | Refused, because [that file has the jobs too](#after-a-disaster). | `TestTokenFileOfALostClusterHasItsJobs` |
| In a lost predecessor without such a file, or in a cluster of format 7, which records none | Open | `TestRepetitionAfterADisasterKeepsLaterWrites`, an expected failure |
| Expired after 72 hours, or displaced by 128 later jobs | Open | `TestRepetitionOfADisplacedJobKeepsLaterWrites`, an expected failure |

**Why those are open.** Such a command equals the first import of a new file in all that the cluster still knows, and that import must overwrite.
To tell the two apart for any n earlier jobs, the cluster needs a number of bits that grows with n. So a bounded state either forgets a job or refuses a new one, and a shard's state must be bounded, because it moves every minute.

| Option, compared by reasoning | Verdict |
|---|---|
| A filter of fixed size | It refuses more and more new jobs as it fills. |
| Refuse new jobs instead of displacing old ones | It limits all publishers together to 128 in 72 hours. |
| 8 bytes for each displaced job, in one shard each | It only moves the bound: 32 KiB in each of 256 shards last 26 days if 40,000 newsrooms import nightly. |
| A key for each job, which the p-store holds without a bound | It would close expiry and displacement. Every key is a user's, so it needs a second key space that scans, the feed, backups and quotas know. That is the fix left to try. |
| A record on the command's machine | `--checkpoint` is that for an unfinished job. A default one misses every new container. |

## After a disaster

A publisher's retry reaches a successor unattended only if its token works there, and only `token import` does that. So the token file is the carrier, as in [a planned move](bug-successor-forgets-job.md).
`token export` and `backup follow` now also ask a running cluster for its jobs. The follower does so every 5 s, apart from its poll for revocations, and keeps the last answer while a shard is unavailable.
With three killed nodes and a restored archive, the repetition had overwritten a later write. It now exits with 1.

An independent test of that fix found two faults. A new restore alone did not rewrite the file (`token_file_lacks_restore`). And for 5 minutes after a waiver, the shards refused the jobs, and with them the tokens (`jobs_block_token_import`).
Storing the tokens without the jobs was tried and undone, because a publisher's waiting retry then erased a write (`waiting_retry_precedes_jobs`). The import now waits for the shards.

**Cost.** The follower reads the runs of three shards every 5 s, and rewrites `tokens.json` if they have changed. A repetition needs a new `--job` also if the restore has lost that job's keys.
A job of the last 5 s is missing, and so is every job if the previous release runs `token import`. Their separate checksum lets that release still read the file.

| Other carrier, compared by reasoning | Verdict |
|---|---|
| The backup's summary, recorded by `backup restore` | It would cover a disaster without a token file. But a restore claims no succession, so each staging copy would refuse the production's inputs, and an archive's base is up to a day old. |
| The restored records | They all have the restore's generation, so none says which write followed an import. |
| The input's modification time, against the restore's | It refuses every older file, and misses a pipe and a new download. |
