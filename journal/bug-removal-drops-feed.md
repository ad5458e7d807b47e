# A removal took one timeout for the loss of the feed

Fixed. Found by a recorded history (`removal_drops_feed_after_short_outage.py`): after a pause of 20 s of the draining nodes, `node remove` exited with 0, and 3,000 of 3,000 changes were unreadable.

**Cause.** The mover marked a segment as counted after any failed get, so that dead nodes would not hold up a removal.

**Fix.** A removal now has the rule of a relayout: it waits until an object has moved, has expired, or is known to be lost. Its pass continues behind a blocked segment.
Giving up on absent holders was rejected, because no neighbour monitors a draining node.

**Cost.** If all holders of an object are dead, the removal waits for up to the retention, which the operator can shorten.

**Test.** `TestRemovalWaitsForUnreachableObjectsOfTheFeed`.
