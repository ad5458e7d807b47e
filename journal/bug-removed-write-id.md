# A proxy could remove the write ID unnoticed

**Found by** the independent test of the clients: `clients/removed_write_id_goes_unnoticed`.

**Symptom.** `put` said saved, and `resolve` of its ID said failed.

**Cause.** The node made its own ID, and neither client compared it.

**Fix.** Both clients compare the response's ID, and report `unknown` if it differs or is missing. That alone leaves a wrong `failed` when the response is lost, so they also send the ID in `Shiftkv-Write-Id`. A proxy must already forward `Shiftkv-*` headers for any answer to count.

**That argument was wrong.** A proxy that removes only these two headers, and loses the write's response, still gave `failed` for a saved write in all three clients.
They now send the ID in the URL, before the key, and no longer in `Shiftkv-Write-Id`. Only a proxy that edits the query can separate the two.

**Cost.** 46 bytes in each write. A browser that writes one key again no longer has its CORS preflight cached, because the URL differs.

**Tests.** `TestProxyRemovesWriteID` and `TestProxyRemovesWriteIDHeadersAndLosesTheResponses` in `client`, and "a response for another write ID makes the outcome unknown" in `sdk/js`.
