# `GetMany` failed the keys of healthy shards

**Found by** the second independent test of the clients: `clients-getmany-fails-healthy-shards`.

**Symptom.** With one shard down, 251 of 347 readable keys failed in 0 attempts.

**Cause.** Four batches retried their unavailable keys until the deadline, and the others waited for them.

**Fix.** A batch releases its slot at its first unavailable key.

**Cost.** More batches retry at once, within the retry limiter.

**Tests.** `TestGetManyAnswersEveryAvailableKey`.
