# A delayed first publication brings back a deleted manifest

Open for a deletion. **Found by** an independent test of the recipes: `delayed_first_publication_undoes_retraction`.

**Cause.** The first write of a manifest has `If-None-Match: *`, which holds again after `shiftkv delete`. The store stays linearizable, because that write's outcome was unknown.

**Mitigation.** The recipes had no retraction. They now publish one as a correction, whose version excludes every delayed write.

**Rejected.** A placeholder before the first manifest would itself return after a deletion, and a create-only token could not replace it.
It was then built in `newsroom.py`, as an empty value that the manifest replaces by its version. The expected failure remained, and 1 of the 12 other tests failed, because it counts the writes.
Readers that follow the released recipes would also get an invalid manifest during each first publication.
Resolving the write after an error does not cover a job that crashes. A full fix needs a condition on the version of a deletion, which the API lacks.

**Why the nodes cannot decide it.** The delayed write and a deliberate new publication after the deletion are the same request, except for the time in the ID, which is the writer's clock.
Refusing a creation whose ID precedes the deletion would refuse a slow writer's valid creation, and still accept a fast writer's delayed one.
An import has the missing condition, as `max_version`, but rewrites a page for each key, and makes the shard retain its deletions for 72 hours.

**Tests.** `test_delayed_first_publication_keeps_a_retraction`, and the expected failure `test_delayed_first_publication_keeps_a_deletion`.
