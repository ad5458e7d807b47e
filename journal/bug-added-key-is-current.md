# A watch was current before an added key's state

**Found by** an independent test of the clients: `added_key_is_current_before_its_state`.

**Symptom.** A key changed while the app was busy, and the app added another. For up to 2.9 s all three clients said `current`, although the app's copy of the added key was revoked.

**Cause.** The limit for undelivered changes was set only by the first of them, from a proof that did not cover the added key.

**Fix.** Every change lowers the limit to the present proof. It costs nothing.

**Test.** The trace "an added key is not current before its change was taken". All three clients run `client/testdata/watch_traces.txt`, and each failed this trace and those of the slow clock and the delayed request.
