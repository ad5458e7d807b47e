# Revocations by holder can overfill the catalog

Open. Found by reading the code of the [limit on tokens](bug-concurrent-creations-fill-catalog.md), and shown only in the simulator.

**Symptom.** Beyond 48 MiB, the catalog refuses new records, such as that of a new node, an absence or a reset.

**Cause.** A revocation by holder stores a tombstone with the name in form NFKC, without a size check. A name of 200 bytes can expand to 2.2 kB, which is more than its token frees.
With the catalog full of tokens, a few thousand such names exhaust the reserve, and a few hundred if the audit log is full too. Only a creation or a replacement drops old tombstones.

**Options.** None was tried. Refusing the revocation would let a token's holder block their offboarding. A hash of the name would bound the size, but changes stored keys.
A limit on the normalized size of a new holder would not cover stored tokens.

**Test.** `TestRevocationsByHolderLeaveCapacityForNewRecords`, an expected failure.
