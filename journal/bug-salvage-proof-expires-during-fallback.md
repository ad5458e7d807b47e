# A salvage with a large fallback could not succeed

Fixed. Found by an independent test of the operator's tools: `salvage-proof-expires-during-fallback`.

**Symptom and cause.** The command verifies the whole fallback before its first scan. Only scans extend the proof of access, so it expired if that took 15 minutes.

**Fix.** The command scans one page every 15 s meanwhile.

**Cost.** Those pages.

**Test.** `TestProofOfAccessOutlastsALargeFallback`.
