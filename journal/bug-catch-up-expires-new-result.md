# After an outage, the result of a retried write expired within a minute

Fixed. Found by an independent test of the core: `floor-catch-up-expires-new-result`.

**Symptom and cause.** The lagging floor admitted an ID from 40 minutes earlier. Its result was stored 19 minutes after that time, and [the catch-up](bug-write-id-floor-lag.md) passed it 45 s later.

**Fix.** A write or a cancellation whose ID is over 22 minutes old postpones the catch-up by 16 minutes. Refusing it would fail every retry that outlasts an outage.

**Cost.** The results from before the outage expire at the normal rate meanwhile.

**Test.** `TestResultOfAnIDFromBeforeAnOutageLastsFifteenMinutes`.
