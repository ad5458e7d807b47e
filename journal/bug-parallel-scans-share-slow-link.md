# Open: an export of large values fails on a slow link

**Found by** an independent test of the write fixes, as a lead.

**Symptom.** With 3 nodes and 1 Mbit/s, an export of 8 values of 1 MB exits with 1 after 2 minutes.

**Cause.** The scans of several shards share the link. Each already asks for one value, and together they need more than the 15 s after which a node ends a response. With `--parallel 1`, it succeeds in 107 s.

**Fix.** None was tried. Scans could share an adaptive window, as imports do.

**Test.** `TestParallelScansOfLargeValuesCompleteOverASlowLink` is expected to fail.
