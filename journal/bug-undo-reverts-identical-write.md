# An undo revived a key that its owner had deleted

Fixed. Found by an independent test of the archive, which compared the cluster after an undo with the genuine writer's acknowledged writes: 5 of about 1,070 keys differed.

**Symptom and cause.** A stolen token deleted a key without a write ID, and its owner sent the same plain `DELETE` within 20 minutes. The shard took that for a [proxy's copy](writes-without-an-id.md), and repeated the thief's version.
So the feed had no change of the owner, and `backup undo` recreated the key. An identical `PUT`, such as a republication with a new token, was reverted in the same way.

**Fix.** The fingerprint of a derived ID has 32 bits of the token, and a request repeats only a version of its own token. Another token's delete gets a new version, and its identical put gets 428.

**Rejected.** With the token in the derived ID's hash, that put would succeed. It was written, and dropped before any test: an ID from before the upgrade could then resolve as `failed` under one token while its copy is saved under another.

**Cost.** For 20 minutes after a token's replacement, a job that repeats a value without an ID gets 428. Two identical requests share an ID undetected with a probability of 2^-56.

**Test.** `TestUndoKeepsAWriteWithoutAnIDThatIsIdenticalToTheThiefs`.
