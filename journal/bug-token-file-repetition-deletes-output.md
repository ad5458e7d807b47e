# Repeating `token create --file` deleted its output

**Found by** an independent check of the tools (`check-tools-token-file-repetition-deletes-output`). After a failure at row 1,001 and a revocation, or a replacement of the caller's token, each repetition got 409 and left an empty output.

**Cause.** The [fix for duplicates](bug-token-file-duplicates.md) removed the output before it repeated the requests, and the node refused a whole batch for one tombstone or a different creator.

**Fix.** A repetition replaces the output atomically after its last commit. Its requests have `resume`, with which the node accepts existing tokens of equal rights and omits revoked ones. The command names revoked rows and exits with 1.
New secrets for those rows were rejected, because they would undo a revocation. A comparison with the token list cannot tell a revoked token from one that was never created. The repetition holds its output in memory.

**Test.** `TestRepeatedTokenFileKeepsItsOutputAndCompletesAfterRevocations`.
