# Parallel `node replace` commands took a cluster's majority

**Found by** the independent test of the operator's tools: `tools-parallel-replacements-lose-majority` and `tools-unstarted-replacements-lose-values`.

**Symptom.** Three of five nodes were replaced at their addresses at once, and every shard stayed unavailable. Sixteen replacements in turn, none of which had started, lost a value.

**Cause.** Only the command line checked the limit, before a separate request.

**Fix.** The server checks it within the conditional catalog update. It counts the earlier replacements that have not joined, and the nodes that are refilling.

**Cost.** A replacement that never starts must be replaced again or removed before others can follow.

**Test.** `TestConcurrentReplacementsKeepTheLimit` in `cmd/shiftkv`.
