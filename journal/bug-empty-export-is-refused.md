# `import` refuses the complete export of no keys

**Open. Found by** an independent comparison of two releases. [The refusal of empty input](bug-failed-export-looks-complete.md) caused it.

**Symptom.** `export --prefix P | import -` exits with 1 if the prefix has no keys.

**Cause.** A complete export of no keys and one that is killed before its first key both have 0 bytes. A process can be killed before it writes, so only the success could be marked.

**Failed attempt.** The complete export printed a carriage return, in which `wc -l` and `read` see no line. That was undone, because it broke programs that parse each line as JSON, such as with Python's `json.loads`.
Any other byte would too, and accepting 0 bytes would report success for a killed export.

A mark beside the bytes is possible: on Linux, the writer of a pipe or a file can set its modification time, and the reader sees that. It was rejected, because `ssh` or `gzip` drops it, and because in `(export A; export B)` an empty A would vouch for a killed B.

**Workaround.** The error shows `(shiftkv export && echo) | shiftkv import -`, which adds a blank line only after a success.

**Test.** `TestCompleteExportOfNoKeysIsImported` is an expected failure.
