# A resumed machine kept the time of its pause

Fixed for writes, and open for the first seconds of other requests. Found by an independent test of the core: `resumed_machine_applies_copy_twice` and `resumed_machine_accepts_expired_token`.

**Symptom.** One node is paused with both clocks, as in a virtual machine. For up to 3 minutes after it resumed, it accepted expired tokens and refused current write IDs with 400.
After a pause of 18 minutes, the result of its write without an ID was evicted within a minute, so a copy undid a later write.

**Cause.** Both clocks still agreed with the last measurement, so nothing started another.

**Fix.** Only other nodes can show such a pause.

1. The member that receives a proposal repeats the coordinator's checks by its own time. It refuses a token that expired over 7 s ago, and an old derived ID. It [marks a client's old ID](bug-uncorrected-leader-refuses-writes.md) as old.
2. A node measures when a peer's lead grows by 3 s. Raft messages carry the peers' clocks. A node that checks an expiry, or dates an ID, also reads one random peer's clock each second.
3. A write ID that is over 3 s further ahead than any before starts a measurement, before it is refused or its lead is recorded.

A round trip for each use of the time would close the remaining window, but would add its latency to every request with such a token. A check against the write ID floor would refuse every ID after a restore. Neither was built.

**Cost.** One lookup of the token for each proposal, and at most one request a second for each node. Each write with an ID over 5 minutes ahead waits for a shared measurement.
A node whose time is minutes behind the leader's gets no write without an ID through, until one of the two has measured again.

**What remains.** Until its next measurement, typically 1 to 2 s after the first request, the node admits a token that expired during the pause to requests that propose nothing, such as a list. It also refuses an import's current ID.
By reasoning only, a write passes step 1 if the resumed node holds it as a member without a leader, and then wins the election.

**Tests.** `TestResumedNodeAppliesNoWriteWithoutAnIDTwice`, `TestResumedNodeSavesNoWriteOfAnExpiredToken`, `TestResumedNodeSoonRefusesAnExpiredToken` and `TestResumedNodeAcceptsACurrentWriteID`. The expected failure is `TestResumedNodeAdmitsNoExpiredTokenAtOnce`.
