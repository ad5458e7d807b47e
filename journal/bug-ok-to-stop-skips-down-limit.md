# `ok-to-stop` skipped its 12% limit if a node's public URL did not answer

**Found by** the independent test of the operator's tools: `tools-ok-to-stop-skips-down-limit`.

**Symptom.** From a machine that could reach only the administration ports, the rolling loop stopped 16 of 32 nodes.

**Cause.** A node that failed the probe of `/readyz` counted as already down, and the limit does not apply to stopping such a node.

**Fix.** The limit applies to any node that runs, which its report over the peer transport also proves.

**Cost.** Nodes whose public URLs do not answer still count as down, so such a machine can get no approval.

**Test.** `TestDownLimitAppliesToANodeWhosePublicURLDoesNotAnswer` in `internal/cli/manage`.
