# A client without a cluster ID waited for a blocked sample

**Found by** repeated runs of `core/crash_restarts_outpace_rotation` after its fix: 2 of 8,636 `shiftkv get` commands still missed 2 s.
In longer runs, such a command had 16 attempts and no failure, while direct reads took under 0.7 s.

**Cause.** Every attempt waits for the discovery of the cluster ID, which needed 5 answers from one sample of 9 endpoints. With 10% of a
large cluster blocked, about 1 sample in 1,100 has 5 blocked nodes. The JavaScript client had the same rule.

**Fix.** After 0.5 s, both clients ask up to 9 further endpoints. Their answers count only if no answer differs, so a dispute still needs a
majority of the first sample.

**Cost.** Up to 9 more requests at the start of such a client, if its first answers take over 0.5 s.

**Tests.** `TestDiscoveryAsksFurtherEndpointsIfMostOfItsSampleIsBlocked` in `client`, and its counterpart in `sdk/js/test/binding.test.ts`.
