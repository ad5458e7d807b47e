# A copy count from before a node change passed as current

**Found by** reading the code. It was not reproduced on real nodes.

**Cause.** A member with an older catalog counts copies on nodes that are now absent or draining, and reports no uncounted page. A removal compared the version of that count,
but `ok-to-stop`, `node replace` and `status --check` did not.

**Fix.** They treat such a shard as uncounted. The cost is a refusal or warning until that member has the catalog.

**Test.** `TestCountFromAnOlderHolderSetDoesNotPassAsReplicated` in `internal/contract/adminapi`.
