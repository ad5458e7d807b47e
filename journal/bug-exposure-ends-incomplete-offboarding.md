# The command that `offboard` printed hid a node's old key

**Found by** an independent test of the operator's tools.

**Symptom.** One node was down, and `offboard` was killed in step 4. The `exposure` command that it had printed exited with 0, and nothing had named the old key.

**Cause.** The command held that error until its end, and advised a command that checks only the layout.

**Fix.** It reports what is incomplete before step 4, and advises its own repetition, which now resumes that step. `exposure` is unchanged, because it also certifies the cutoffs of `relocation start`.

**Test.** `TestOffboardingReportsWhatIsIncompleteBeforeItsLastStep`.
