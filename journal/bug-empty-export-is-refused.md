# `import` refused the complete export of no keys

**Found by** an independent comparison of two releases. [The refusal of empty input](bug-failed-export-looks-complete.md) caused it.

**Symptom.** `export --prefix P | import -` exited with 1 if the prefix had no keys.

**Cause.** A complete export of no keys and one that is killed before its first key both had 0 bytes.

**Fix.** The complete one prints a carriage return. A process can be killed before it writes, so only the success can be marked.
A newline was rejected: `wc -l` would count one key, `while read` would run once, and concatenated exports would have a blank line.

**Cost.** That output is no longer empty. A program that parses every line must skip a blank one, as `jq` does.

**Test.** `TestCompleteExportOfNoKeysIsImported`.
