# Repeating `token create --file` without `--output` duplicates tokens (open)

**Found by** a review of the command (KB95). Each row that a failed run committed gets a second token.

**Cause.** The [checkpoint](bug-token-file-duplicates.md) is stored beside the output file. Standard output has no path, so each run draws new secrets.

**Fix.** None was attempted. Requiring `--output` would break documented pipelines, and a checkpoint elsewhere would store secrets that the user chose to keep off the disk.

**Test.** Expected failure: `TestRepeatedTokenFileWithoutOutputCreatesEachTokenOnce`.
