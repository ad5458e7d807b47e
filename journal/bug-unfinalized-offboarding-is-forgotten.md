# An offboarding before the finalization was not recorded

An independent test of offboarding upgraded every node, offboarded, finalized, and added a spare from before. `node add` accepted its key.

**Cause.** The time of the last offboarding was a field of format 8.

| Attempt | Result |
|---|---|
| The finalization's commit stores the last relayout's cutoff in that field. | With real processes, `upgrade finalize` had not ended after 80 s, presumably because that commit must still be encoded in format 7. |
| Use the last relayout's cutoff while the field is empty. | Not built. A join can start a relayout too, so a growth would refuse the remaining spares. |

**Fix.** The time is part of the name of a subject, which format 7 stores like any other. The field is gone.

**Cost.** Two records of about 40 bytes for each offboarding.

**Test.** `TestOffboardingBeforeTheFinalizationSetsTheKeyCutoff`.
