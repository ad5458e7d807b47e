# Fast overwrites dropped a shard's whole feed

Fixed. Found by an independent test of the feed (`fast_overwrites_expire_feed.py`): one token expired a cursor after 6 s and 25 MiB.

**Cause.** The leader stored at most 512 KiB of segments in an update. Writes were faster, and a tail above 16 MiB expires every earlier change.

**Fix.** The leader counts the tail and its undecided proposals. Above 8 MiB, it has the coordinator store a value by reference, and above 12 MiB it refuses writes, which the coordinator repeats.
Segments also grow with the backlog, to 1 MiB. A rule of the state machine would have needed format 8, and the leader's works before the finalization, with coordinators of either release.

**Cost.** A shard that cannot store segments refuses writes after 12 MiB instead of dropping changes. On full disks, the short retention empties the tail first.

**What remains.** A new leader does not count the entries that it inherits, so the 4 MiB of margin must hold them. The table of segments still ends at about 12 GiB for each shard, as docs/changes.md says: a refusal there would stop a large import for a whole retention.

**Test.** `TestWritesWaitInsteadOfOverflowingTheFeed`. Its first version passed without the fix, because it dropped the leader's proposals to itself, which cross no network.
