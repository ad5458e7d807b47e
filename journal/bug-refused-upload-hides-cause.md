# A refused upload did not name its cause

**Found by** the second independent test of the clients: `clients-refused-upload-is-unknown`.

**Symptom.** A write of 1 MiB with a wrong token made 7 attempts, and reported a broken pipe.

**Cause.** The Go client read no response after an error in sending, and dropped the refusal of its resolve request.

**Fix.** It reports both. The outcome stays `unknown` ([why](bug-refusal-taken-as-failure.md)).

**Cost.** None.

**Tests.** `TestUnknownWriteNamesTheRefusalOfItsResolve`.
