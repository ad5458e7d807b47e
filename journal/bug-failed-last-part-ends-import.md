# A part that failed while closing could count as complete

Fixed. An independent test of the write fixes found it as a lead, which was confirmed with real nodes.

**Symptom.** A part without `--checkpoint` stored its keys, but got no answer to its last request, and exited with 1. If the other parts were complete, its repetition was a new import, which overwrote the writes in between.
So did the repetition of a part that exited with 1 for rejected lines.

**Cause.** One request both decided the exit code and ended the import. A shard that had committed it was in the same state as after a success.

**First attempt.** No shard completed a part before [all had answered a check](bug-waiting-part-counts-as-complete.md). That only narrowed the window, and the check omitted the system shard.

**Fix.** A part ends in [two phases](../docs/protocol.md#import-runs). `prepare` decides the result, and ends nothing. `complete` follows the printed result, and its failure is a warning.
Between them, a new part may be a repetition or a new import, so it is refused unless it has `--reimport`. A part with rejected lines and no checkpoint stays prepared in the system shard.
An implicit checkpoint was rejected, because it does not cover a repetition on another machine. A required name for each import would break the documented commands.

**Cost.** One more commit in every shard for each part. After a fault in the last two requests, or rejected lines, the next import of that file within 72 hours needs the flag.
After such a fault, the import counts among a token's 64 unfinished ones.

**Limit.** A part that is killed after printing its result, and after the last commit, has succeeded without an exit code. The shards are then exactly as after an exit with 0, so the same command is a new import.

**Tests.** Those of `cmd/shiftkv/part_closing_test.go`.
