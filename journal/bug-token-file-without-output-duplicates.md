# Repeating `token create --file` without `--output` duplicated tokens

**Found by** a review of the command (KB95). Each row that a failed run had committed got a second token.

**Cause.** The [checkpoint](bug-token-file-duplicates.md) is stored beside the output file. Standard output has no path, so each run draws new secrets.

**Fix.** Without `--output`, the command creates nothing if a row already has a valid token, and lists those tokens. Only the operator knows whether their secrets were delivered. A checkpoint elsewhere would store secrets that the user chose to keep off the disk. Deriving them from the caller's secret would reveal them all with it.

**Cost.** One listing of all tokens. A pipeline that issues second tokens on purpose needs `--allow-duplicates`.

**Test.** `TestRepeatedTokenFileWithoutOutputCreatesEachTokenOnce`.
