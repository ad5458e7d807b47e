# `node replace` refused a new machine with the old public URL

**Found by** the independent test of the access tools. A machine behind the old DNS name, with a new peer address, could not replace its predecessor.

**Cause.** The check for duplicates included the nodes to replace.

**Fix.** A new node may have the URL of one that it replaces. `/v1/endpoints` lists it once. Until the removal, `node list` shows that URL's readiness for both.

**Test.** `TestOnlyAReplacementTakesOverAPublicURL`.
