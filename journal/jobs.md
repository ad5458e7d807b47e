# One rule for repeated commands

## Problem

The manual says to repeat a failed command. Independent tests did so, and lost acknowledged writes or stored forged values with exit code 0, in four commands: see [the bug](bug-repeated-command-is-a-new-job.md).
Each command had its own idea of "the same job". A restore's name had the present time, an import had one only with a checkpoint, and an undo and the restore of a prefix had none.

## Decision

A job has one record (`bulk/job.go`): a hash of the command, a hash of the source, the start time, and later the input's digest and the archive's point. An import run holds it, so a job is a named import whose name the cluster finds.
A restore of all shards keeps the same record in its restore record, because closed shards refuse runs. The options were compared by reasoning, and only the chosen ones were built.

| Where the record is | Verdict |
|---|---|
| A checkpoint in a default directory | It needs no format, but a repetition in a new container or on another machine would erase writes. |
| A keyed hash in the run's UUID | It needs no format, but has no room for the digest, which is known only after the start. |
| The catalog | Only administrators write it, and publishers import. |
| A field of the run, which can only be appended to | Chosen. A delayed request cannot take it back, and two inputs cannot share a run. It needs format 8. |

### What identifies a job

1. A job is its options and the hash of its whole input.
2. A command records its start before it reads. If it ends before it has the hash, only the same unmodified file or the same archive continues it.
3. A command that cannot tell whether it is an earlier job exits with 1, and names the flags that decide.
4. Exit code 0 means that the job is done.

| What identifies an input | Verdict |
|---|---|
| Its path | A nightly file would be skipped. |
| Its size and time | A new download of the same content would be a new job, and a pipe has neither. |
| The size and both ends, and then the digest | It was built, and [patched](bug-job-matched-too-early.md) until it [failed again](bug-empty-run-selects-job.md): a correction has the same sample. |
| The digest alone, with a start after the hashing | It overwrites the writes during the hashing. |
| The digest alone, with an anonymous start before the hashing | A kill during the hashing forgets the start, and the repetition overwrites the writes since. Refusing after any such start would end parallel imports. |
| The digest. Before it is known, the inode and its ctime prove equality, the sample proves a difference, and the rest is refused. | Chosen. The digest is still compared after the reading, so a file system with a wrong ctime cannot change a job that has stored a key. |

### The jobs of other tokens

A run with a job has its token's prefixes, shortened to 256 bytes. A token sees the jobs that share a key with it, under an alias, because an ID is the right to end a run.
Such a job can only cause a refusal, since any token can record any hash. Listing all jobs would fail every publisher's retry whenever another imports, and one common prefix for each token would too, because a newsroom has several.

### A new job

`--job NAME` asks for a new job. A flag such as `--again` was rejected, because its own repetition would erase writes.

A complete job cannot tell a retry from a rollback or a nightly reset, for which exit code 0 would be a wrong answer. So it is a success only for 12 hours, and only [with evidence](bug-job-without-evidence.md) that its result stands. Otherwise the command fails.

### A killed import's delayed request

| Option | Verdict |
|---|---|
| Refuse a start while the token has an open run | It ends parallel imports, because a killed run looks like a live one. |
| Each start fences the token's other runs, and live ones resume | A loop of small imports could starve a large one. |
| Compare the other runs' counts before and after | A repetition would pass. |
| A swap marks the token's later jobs, and one that has skipped keys fails unless the marking run was finished | Chosen. It also fails if a live, older import overlaps it while clients write its keys. `import finish` accepts that result. |

### Whether a complete job still stands

| Evidence of a later import | Verdict |
|---|---|
| The other runs in the list, ordered by their start times | It [failed in three ways](bug-rollback-misses-import.md): the times are the clients', an earlier run can store keys later, and a record can be displaced. |
| A version in each run, for each shard | The list would have an entry for each pair of a run and a shard, and displacement remains. |
| A swap marks the jobs that share its prefixes | Chosen. The evidence is in the job's own record, so it needs no clock and lives exactly as long. A restore of all shards leaves a run for that. |

## Cost

An import lists the runs twice, and commits three commands in each shard, where it committed two with a checkpoint. An import of 10 keys into 5 nodes took 57, 64 and 65 ms, against 49, 52 and 54 ms before (with one listing, medians of 21, not alternating, at a load average of about 25).
A failed import stays open for 72 hours, and counts against its token's 256. Programs that apply one input twice need `--job`.

## What remains

- The cluster forgets a job after 72 hours, or after 128 later ones of its token, and a successor has only those of the token file that it imports. See [the bug](bug-forgotten-job.md).
- A pipe without a checkpoint has no identity until it has been read.
- A plain `POST /v1/import` that is delayed starts on arrival, like any write with an unknown outcome. Its sender can cancel it, or pass `max_version`.
- An export that another program has written can be cut at the end of a line by a power loss. Only an end marker would show that, which other readers of JSON Lines would not expect.
- `import finish` cannot know of a second file for the same shards.
