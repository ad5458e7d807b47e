# A proxy can turn a write into a different, valid one

**Fixed for the libraries and recipes, and open for plain HTTP writes. Found by** a review of the manual's caveats. The first two cases were then shown on a real node, and the third in the shard's state machine.

| The request | The proxy | Effect |
|---|---|---|
| has its ID only in a header | removes that header, and loses the response | The write is saved, and its ID resolves as `failed`. |
| has no `Shiftkv-Size` | truncates the body, and corrects `Content-Length` | The truncated value is saved. |
| has no ID | delivers a copy over 15 to 20 minutes late, or to a restored cluster | The copy undoes a later write. |

**Cause.** In each case the node receives exactly the bytes of a request that it must accept: a new, complete write without an ID.
So no rule in the node can tell them apart, short of refusing that request.

**Fix.** A write with `Shiftkv-Cluster-Id` and no write ID gets 428 and `not_attempted`. The rules for a client require both, so a proxy has removed the ID.
That covers the programs that send the ID only in headers: the libraries of `c3d337a`, and copies of the earlier shell and PHP recipes. Behind such a proxy they now get an error that names the remedy.
The recipes and every example in the manual send the ID in the URL, and `Shiftkv-Size`.

**Cost.** A program that sends the cluster's ID must also send write IDs.

**Tried.**

| Option | Result |
|---|---|
| Refuse every write that lacks an ID or `Shiftkv-Size` | Built. The first two cases no longer showed, and the third has no request left. But it refuses every `curl -X PUT` of the released manual, and so every program that followed it, with or without a proxy. 31 of the handler's 75 tests failed. Not adopted. |
| Refuse a write that has a request ID and no write ID | Built. It refused a load generator that follows the manual, and binds only its responses. The cluster ID covers the same libraries and recipes. |
| Resolve an unseen ID as `expired` if its key had a write without an ID, and refuse such writes after a `failed` | Not built. It cannot tell a removed ID from another program's plain write, so it breaks S5 for correct clients instead. It also needs a further result for each plain write. |
| Keep the results of writes without an ID for longer | Not built. It only moves the limit, and extends the 428 for a repeated value by as much. |

**Tests.** `TestWriteWithAClusterIDNeedsAWriteID` and `TestWriteWithAClusterIDAndARemovedWriteIDIsNotVisibleAndFailed`.
The expected failures are `TestPlainWriteWithARemovedWriteIDIsNotVisibleAndFailed`, `TestPlainWriteWithACorrectedLengthIsNotTruncated` and `TestLateCopyOfAWriteWithoutIDKeepsALaterWrite`.
