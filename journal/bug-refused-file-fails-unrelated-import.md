# A refused file without a final newline failed the next divided import

**Found by** an independent test of the import fixes, before their release.

**Symptom.** A part refused a JSON array without a final newline. The parts of another file then asked for `--earlier-input`.

**Cause.** Every malformed, unterminated line counted as a truncated input, which keeps the part's start.

**Fix.** It counts only if a line of an export can start that way.

**Limit.** A malformed, unterminated line that starts with `{`, or has under 4 bytes, still counts as truncated.

**Test.** `TestRefusedFileWithoutFinalNewlineLeavesNoStart`.
