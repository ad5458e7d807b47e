# `node remove` named no cause if the system shard was lost

Fixed. **Found by** an independent run of the reproduction scripts, `removal_times_out`.

**Symptom.** With 9 of 23 nodes killed, which had a majority of every group, `node remove --lost-shard=1` ended with only `HTTP 503: "The cluster did not answer before the timeout"`.

**Cause.** A removal reads and changes the roster, which is in shard 0. The error of an unavailable shard does not name it.

**Fix.** After that error, the command requests the status. If shard 0 does not answer, it says so, and refers to `status` and `backup salvage`. The exit code is still 1.
It did so in 3 of 3 runs of that script. The script still reports a violation, because it searches only for the text of the timeout, which remains.

**Cost.** The failure comes one request later: about 7 s in those runs, and at most `--timeout`. If that request fails too, the message is as before.

**Test.** `TestTimeoutOfARemovalNamesAnUnavailableSystemShard`.
