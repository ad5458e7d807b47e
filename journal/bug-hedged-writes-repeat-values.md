# Each hedge of a write sent its value to every member again

**Fixed. Found by** a count of the datagrams in a retry storm, in which the large appends grew tenfold.

**Cause.** A leader merged only the attempts with one nonce, and each coordinator draws its own. So every hedge or retry of a client became a log entry with the value, exactly when the leader's link was slow.

**Fix.** The leader replaces a write by a no-op if its ID is pending or has a result (`tstore/repeated_writes.go`). The attempt gets the result that the state has at that no-op.
If the first attempt was rejected, it gets `StatusOutdated`, and its coordinator proposes it again. No message changes, so this works before the finalization.

**Cost.** A repeat still takes a commit, with an entry of about 20 bytes. A new leader does not know the undecided entries that it inherits, so an election can repeat a value once.

**The rejected fix** derived the nonce from a hash of the command, so that the leader's cache of sent results answered later attempts. That cache stands for a delayed duplicate of one reply, and would then have answered new requests:

- without the lease, so a group that a reset had replaced could report a lost write as saved, and likewise an isolated leader after a waiver;
- without the check of the catalog version, which keeps a revoked token from reading a result;
- with rejections that are not final. The prototype excluded `StatusFull` and `StatusRestoring`, but not `StatusOutdated`, `StatusCatalogOutdated` or `StatusIDRequired`.

It also missed attempts that a relay had merged with other writes, and those that reach the next leader or group.

**This does not end the storm.** In `TestMeasureSlowHosts`, four of four seeds still had one.

**Tests.** `TestAttemptsOfOneWriteAppendItsValueOnce` saw 5 values before. `TestLeaderWithoutMajorityAnswersNoRepeatedWrite` rules out the cache, and `TestRepeatOfARejectedWriteIsProposedAgain` covers a rejected first attempt.
