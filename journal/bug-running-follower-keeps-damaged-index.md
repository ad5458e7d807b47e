# A running follower did not rebuild a damaged index

Fixed. Found by an independent test of the archive.

**Symptom and cause.** `backup history` failed until the follower restarted, because the follower watched only the data file for modifications.

**Fix.** It also watches the index.

**Cost.** One more `stat` for each file and second.

**Test.** `TestRunningFollowerRebuildsIndex`.
