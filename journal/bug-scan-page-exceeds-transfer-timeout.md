# `export` got no key on a slow link

**Found by** the second independent test of the clients: `clients-scan-page-exceeds-transfer-timeout`.

**Symptom.** At 4 Mbit/s it failed after 120 s with no output.

**Cause.** Parallel pages of 4 MiB exceeded the 15 s of a response, and each retry asked for the same page.

**Fix.** A client adapts the length of its pages to 5 s, and asks for one entry once a page has taken 10 s.

**Cost.** A delay of any cause shortens the next page.

**Tests.** `TestScanShortensPagesOnASlowLink`.
