# A client without a cluster ID took another cluster's answers

**Found by** a review of the clients (KB27).

**Symptom.** With a list of URLs and no token, one reused address could answer every read, also with "not found".

**Cause.** The client kept to the first cluster that answered.

**Fix.** It first asks up to 9 endpoints, and needs one ID from a majority of those. Requiring the ID would have broken every such program. With one URL and no ID, that URL is all that identifies the cluster.

**Cost.** One more round trip before the first call. Such a client cannot start while half of its endpoints are down, and its error asks for the cluster ID.

**Tests.** `TestClientWithoutClusterIDIgnoresAReusedAddress` in `client`, and the tests of a reused address in `sdk/js/test/binding.test.ts`.
