# The Go client's import read the caller's buffer after it had returned

Fixed. Found by an independent test of the clients: `test2-clients-import-reads-buffer-after-return`.

**Symptom and cause.** An entry of over 1 MiB was sent from the caller's slice. If the context ended during the upload and the caller reused the slice, the key got a mix of two values.

**Fix.** The request has a copy, as that of `Put` does. It costs that copy.

**Test.** `TestImportRequestSharesNoMemoryWithItsCaller`.
