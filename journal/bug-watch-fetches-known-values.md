# A watch fetched values that its follower had

**Found by** an independent test of the clients: `watch_fetches_known_values`.

**Symptom.** With 32 unchanged values of 1 MiB and 30 Mbit/s for each node, a watch stayed disconnected for 40 s. Each node fetched them all, and ended the stream after 2 s.

**Fix.** If a first read finds a version that every follower has, they count as resumed, and the key stays without a state. A follower that lacks the value causes another read. A node still ends a stream whose missing values take over 2 s, but the next one fetches only the rest. Without known versions, that watch was current after 25 s, where the link allows 9 s.

**Cost.** Such a key needs a read for each new follower without `resume`, within the budget of cold reads.

**Test.** `TestValueIsFetchedOnlyOnceAFollowerLacksIt`.
