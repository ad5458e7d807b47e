# An export of large values failed on a slow link

Fixed. An independent test of the write fixes found it, as a lead.

**Symptom.** With 3 nodes and 1 Mbit/s, an export of 8 values of 1 MB exits with 1 after 2 minutes.

**Cause.** The scans of several shards share the link. Each already asks for one value, and together they need more than the 15 s after which a node ends a response. With `--parallel 1`, it succeeds in 107 s.

**Fix.** A client's scans share an adaptive window, as [its imports](bug-import-slow-uplink.md) do. A download that is unfinished after 14 s reduces it to a quarter. Waiting for it does not count against `--timeout`.

**Cost.** Each reduction discards up to 14 s of downloads. One slow node can cause it too, and each further parallel scan then takes 8 fast pages.

**Test.** `TestParallelScansOfLargeValuesCompleteOverASlowLink`.
