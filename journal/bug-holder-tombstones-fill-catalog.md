# Revocations by holder could overfill the catalog

**Found by** reading the code of the [limit on tokens](bug-concurrent-creations-fill-catalog.md). Beyond 48 MiB, the catalog refused new records, such as that of a new node, an absence or a reset.

**Cause.** A revocation by holder stored a tombstone with the name in form NFKC, without a size check. A name of 200 bytes can expand to 2.2 kB, which is more than its token frees. A token can also have thousands of short issuers, each of which got a tombstone.

**Fix.** A name of 24 bytes or more is stored as its hash, so the revocation of one holder always frees space. Lookups also read the unhashed keys of formats 3 and 4. A revocation that grows the catalog has the size limit of a replacement, which the system shard checks.

**Rejected.** A limit alone would let a token's holder block their offboarding. A hash alone misses the many issuers. A limit on the normalized size of a new holder would not cover stored tokens.

**Cost.** A full catalog can refuse several `--holder` flags that select few tokens. The error says to revoke them one at a time.

**Tests.** `TestRevocationsByHolderLeaveCapacityForNewRecords`, `TestFullCatalogAcceptsTheRevocationOfOneHolderAtATime`, `TestSubjectVersionCoversHashedAndUnhashedHolders`.
