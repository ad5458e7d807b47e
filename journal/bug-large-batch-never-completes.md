# A batch of large values never completed

**Found by** the second independent test of the clients: `clients-large-batch-never-completes`.

**Symptom.** 32 values of 1 MiB at 20 Mbit/s failed with any timeout.

**Cause.** A response ends after 15 s, and each retry asked for the same keys.

**Fix.** After a truncated response of over 1 MiB, attempts ask for half as many keys.

**Cost.** The truncated response is still discarded.

**Tests.** `TestGetManyAnswersEveryAvailableKey`, and `sdk/js/test/slow-network.test.ts`.

A later independent test of the clients (`medium-batch-never-completes`) found that both clients halved a batch only after receiving over 1 MiB of it, which no link below 560 kbit/s does in time.
They now halve it after a download of any size that is truncated after 5 s. `TestGetManyDividesABatchOfMediumValues` and its JavaScript equivalent show it.
A first attempt in Go had no such delay, so a brief outage shrank a batch to one key (`brief-outage-shrinks-batch`, `TestBriefOutageDoesNotDivideABatch`).
