# After the loss of a leader, reads of its last writes wait for slow syncs

**Open. Found by** `insider` on 64 real nodes with 3 s added to every sync, seed 914. It missed 226 of 259,947 reads, on 16 keys of one shard.
They started within 3 s of the crash of a node that had won an election, and their cause was `barrier`. They ended at about the time of the next election, 6 s later.

A barrier [passes undecided entries](slow-disks.md) only with the reply of their term's leader. Without it, an entry that about half of the answering members have synced may
have been acknowledged, or may still be lost. Neither answer is safe until further syncs end. Other keys are not affected, unless the entry is a seal or their reads go through a shard's relays.
`TestReadWaitsForNoSyncAfterTheLeaderHasCrashed` scripts that case. I did not confirm that it explains all 6 s of the real run.

The fix is to acknowledge a write only once a majority knows its commit. That adds a round to every write, for a case that needs syncs of over a second, so it was not built.
