# JavaScript stored another value than the caller's

**Found by** the independent test of the clients.

**Symptom.** A string with an unpaired surrogate was saved with U+FFFD.

**Cause.** `TextEncoder` replaces it, and only keys were checked.

**Fix.** The write fails with `invalid-value`.

**Cost.** One scan of a string value.

**Tests.** "an invalid write fails without a request" in `sdk/js`.
