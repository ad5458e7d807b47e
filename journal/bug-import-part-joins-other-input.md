# A part takes the start of an import of another input

Open in part. An independent test of [import runs](bug-import-undoes-later-write.md) found it (`parts-join-unrelated-import`), and that fix caused it.

A part takes the start of every part with the same N whose input digest is still unknown. With another file's part still reading, or killed while reading, it skipped
keys that were written before its own import started, and exited with 0. It counts them as skipped, and loses no acknowledged write.

A part now reports a digest of its first 4 KiB before it reads on, which costs one commit in each shard (`TestImportPartIgnoresAnInputWithAnotherHead`).
The bug remains if those bytes are equal, or have not arrived (`TestImportPartIgnoresAnotherInputWithAnEqualHead`, expected to fail). Parts must also use equal files,
not only equal entries, to be matched while one is reading.

Waiting for every reading part would time out plain imports whose machines read at different speeds. Ignoring them would lose acknowledged writes.
