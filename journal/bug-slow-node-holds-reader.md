# One slow node made every read of its clients time out

**Found by** the second independent test of the clients: `clients-slow-node-holds-reader`.

**Symptom.** A node that sent 1 MiB at 1.5 Mbit/s got the only attempt of each read.

**Cause.** Any progress of a download postponed hedges, and so no loss was recorded either.

**Fix.** After 32 KiB and 300 ms, one hedge starts. It continues while it is twice as fast, which is not the case on a slow link of the client.

**Cost.** On a slow link, a large read wastes the start of one duplicate.

**Tests.** `TestReadHedgesAroundASlowDownload`, and `sdk/js/test/slow-network.test.ts`.
