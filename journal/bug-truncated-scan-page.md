# A truncated scan page was accepted as complete

**Found by** the independent test of the clients: `clients/truncated_scan_page_drops_keys`.

**Symptom.** Behind a proxy that ends a response by closing the connection, `export` and `backup create` exited with 0 after 102 of 200 keys, and the backup verified.

**Cause.** A page is a sequence of entries with no count, and only values had `Shiftkv-Size`. A cut between two entries left a valid page.

**Fix.** A node states the decoded length of every body, and both clients repeat a request whose response has another length. The Go client also
refuses a 200 without the header, unless it is JSON. A streamed batch has no length in advance, but no prefix of a JSON object is valid.

**Cost.** About 20 bytes in each response. The new client cannot scan older nodes.

**Tests.** `TestScanRepeatsTruncatedPage` in `client`, and "a batch whose length differs from Shiftkv-Size is repeated" in `sdk/js`.
