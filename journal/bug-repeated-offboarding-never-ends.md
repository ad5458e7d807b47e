# A repeated offboarding never ended

Fixed with format 8. Found by an independent check under faults.

**Symptom and cause.** `offboard --wait-timeout 40s` was repeated, and each run requested a new relayout that took longer than that.

**Fix.** The last relayout records a job: a hash of the holders, the first prefixes, the nodes' keys and the tokens that can see the layout. A repetition with the same hash only waits, and the job is removed once the move is complete.
A hash of the command alone was rejected, because it would certify the old cutoff after the operator has revoked one more of the person's tokens. With `--no-tokens` nothing identifies the person, so that needs `--job NAME`.

**Cost.** An offboarding lists the tokens, and commits one more change. A timeout below the time of the key replacement still starts again each time.

**Test.** `TestRepeatedOffboardingWaitsForItsMove`.
