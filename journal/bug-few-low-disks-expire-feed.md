# Three nearly full disks cut the feed's retention

Fixed. Found by a review of deletions (`few_low_disks_expire_feed.py`): with 3 of 24 disks low, a cursor expired after 15 s.

**Cause.** Each node drew a sample of 12 nodes every 5 s, and one sample with 3 low disks declared a shortage. So did a put that timed out after one refusal by a full disk.

**Fix.** Both only start a confirmation. It asks every node up to 256, and needs a quarter. In a larger cluster it asks 256, and needs 96, because a false shortage is irreversible, and a late one only refuses some writes.
A put for which too few nodes have space still declares the shortage.

**Cost.** Up to 256 requests from a node in 5 s, while its small samples hit and no shortage is confirmed.

**Test.** `TestAnEighthOfTheDisksDoesNotShortenTheFeed`.
