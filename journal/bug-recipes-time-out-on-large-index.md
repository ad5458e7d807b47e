# The shell and PHP recipes could not publish with a large index

Fixed. **Found by** an independent test of the clients, `recipes_time_out_on_large_index`.

**Symptom.** With an index of 660 KB at 2 Mbit/s, every job exited with 1 after 37 s, and no repetition could list its article.

**Cause.** Each attempt had 3 s for the whole transfer.

**Fix.** An attempt that times out after 8 KiB or more doubles the timeout for the rest of the job, up to 24 s. A connection must still open within 3 s. The job now takes under 13 s.
curl's limit on the speed was rejected, because an upload that waits in the kernel's buffer looks like silence.

**Cost.** After a slow transfer, a node that accepts connections and never answers delays a request by up to 24 s.

**Test.** `test_large_index_is_updated_if_its_upload_takes_4_seconds`.
