# A proxy could remove the write ID unnoticed

**Found by** the independent test of the clients: `clients/removed_write_id_goes_unnoticed`.

**Symptom.** `put` said saved, and `resolve` of its ID said failed.

**Cause.** The node made its own ID, and neither client compared it.

**Fix.** Both clients compare the response's ID, and report `unknown` if it differs or is missing. That alone leaves a wrong `failed` when the response is lost, so they also send the ID in `Shiftkv-Write-Id`. A proxy must already forward `Shiftkv-*` headers for any answer to count.

**Cost.** 56 bytes in each write.

**Tests.** `TestProxyRemovesWriteID` in `client`, and "a response for another write ID makes the outcome unknown" in `sdk/js`.
