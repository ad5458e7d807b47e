# A token with an expiry could not salvage a restarted survivor

Fixed. Found by an independent test of the recovery: `check2-reset-expiring-token-blocks-salvage`.

**Symptom.** Every salvage got 503, and no other token could be created.

**Cause.** Such a token [needs the cluster time](bug-expired-token-before-cluster-time.md), which a minority cannot measure. That check preceded the proof of access.

**Fix.** The four routes of a salvage treat the token as unconfirmed, so they require the file on the node. The node's own clock then decides the expiry.

**Cost.** Whoever can write to the data directory of a node with a slow clock and no cluster time can use an expired token on those routes.

**Test.** `TestExpiringTokenSalvagesARestartedSurvivor`.
