# Repeating `token create --file` duplicated tokens

**Found by** a review of the command (KB95).

**Cause.** Each run drew new secrets.

**Fix.** With `--output`, the secrets are stored beside it before the first commit, and a repetition sends the same ones.

**Test.** `TestRepeatedTokenFileCreatesEachTokenOnce`.
