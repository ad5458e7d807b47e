# Correcting a stopped node's zone turned its URL back to http

Fixed. Found by an independent test of the operator's tools: `correction_reverts_https_url`.

**Symptom.** After `node add` with the edited `roster-entry.yaml`, the endpoint list had one `http` URL, so writers refused the whole list.

**Cause.** A node with `public_tls` changes the scheme in the roster, but not in that file, whose old URL counted as a correction.

**Fix.** An entry that differs only by `http` keeps `https`, unless its node answers and has no certificate. That exception lets an operator correct a wrong `https`.
Rewriting the file would miss its copies.

**Cost.** Such an entry needs the nodes' reports. A node with only `admin_tls` returns to `http` in two corrections, by way of another URL.

**Test.** `TestOnlyARunningNodeWithoutACertificateReturnsToHTTP`.
