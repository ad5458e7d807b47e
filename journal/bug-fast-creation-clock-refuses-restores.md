# A cluster that was created with a fast clock refused restores

**Found by** a review of the clock fixes, as a lead, and confirmed with real nodes and an edited `first_version`.

**Symptom.** If `cluster init` ran over a day ahead, `backup restore` got HTTP 400 until the clocks had caught up.

**Cause.** The first generation comes from that clock. A restore needs a greater one, also in another cluster, and the limit was one day ahead of the cluster time.

**Fix.** The limit is halfway from the clock to the last generation, about 15 years ahead in 2027. It still grows with time, so no request can prevent all later restores.
A limit relative to the cluster's first generation would still have refused its backups elsewhere.

**Cost.** After a request for the greatest generation, a restore is possible every 2 minutes instead of every minute.

**Test.** `TestClusterCreatedAYearAheadCanBeRestored`.
