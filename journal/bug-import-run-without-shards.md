# Closing a decoded import run did nothing, and succeeded

**Found by** an independent test of the clients, as a lead.

**Cause.** The JSON encoding of an `ImportRun` omits its shards. Opening, suspending or closing the decoded run sent no request and returned nil, so its delayed requests could still store keys.

**Fix.** Each returns an error for a run without shards. It has no cost.

**Test.** `TestImportRunWithoutShardsIsNotReportedAsEnded`.
