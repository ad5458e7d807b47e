# `getMany` shared a buffer between results

**Found by** the independent test of the clients.

**Symptom.** Modifying one result of a repeated key changed the other.

**Cause.** Both were the same object.

**Fix.** Each result is a copy.

**Cost.** One copy of each value.

**Tests.** "getMany gives each occurrence of a key its own buffer" in `sdk/js`.
