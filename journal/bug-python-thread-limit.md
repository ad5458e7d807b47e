# The thread limit ended a Python watch

**Found by** a check of other projects' bug reports: `python_watch_ends_at_thread_limit`.

**Symptom.** `RuntimeError` ended a watch's connecting thread for good, and left `put` without its write ID, although the write was saved.

**Fix.** A thread that cannot start is a failed attempt. A call with no other pending attempt runs it in the caller's thread, without hedges. `set_keys` keeps its previous keys if it fails.

**Tests.** `test_watch_outlasts_the_thread_limit` and `test_write_needs_no_thread`.
