# A read can fail just after `restore --shard`

Open. **Found by** the last run of the scripts, `reset_history --lagging --power-loss`.

**Symptom.** Within about 1 s of the restore's exit with 0, one key got `shard_down`, in 2 of 5 runs, and in 2 of 6 at 4ad8c08a.

**Cause.** Not traced.

**Test.** None. No fix was tried.
