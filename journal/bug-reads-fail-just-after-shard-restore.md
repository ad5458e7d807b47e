# A read can fail just after `restore --shard`

Open. **Found by** the last run of the scripts, `reset_history --lagging --power-loss`.

**Symptom.** Within about 1 s of the restore's exit with 0, one key was unreadable, in 2 of 5 runs, and in 2 of 6 at 4ad8c08a.

**Probable cause.** Three of those four logs have `shard_down`. A node's breaker stays open for 2 s after its last unanswered read, and refuses other reads while one probes the shard.

**Test.** `TestConcurrentReadsSucceedJustAfterAnOutageOfTheirShard` is the expected failure, after an ordinary outage. No fix was tried.
