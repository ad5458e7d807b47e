# Open: a part that fails while closing may count as complete

**Found by** an independent test of the write fixes, as a lead, and confirmed with real nodes.

**Symptom.** A part without `--checkpoint` stores its keys, but gets no answer to its last request, and exits with 1. If the other parts are complete, its repetition is a new import, which overwrites the writes in between.

**Cause.** A shard that has committed that request is in the same state as after a success, after which the same command must start a new import. Only the client can know the difference, and without a checkpoint it keeps no state.

**Partial fix.** No shard completes a part before [all have answered a check](bug-waiting-part-counts-as-complete.md), so the fault must begin within that request, or lose its response. The error says that a repetition may be a new import.
Exiting with 0 instead would leave the old start in the other shards, where a later import would skip keys. An implicit checkpoint was not built.

**Test.** `TestLastPartWhoseFinalResponseIsLostKeepsItsStart` is expected to fail.
