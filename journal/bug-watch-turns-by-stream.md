# One address's many followers of a large value delay another's

**Open.** One address opened 3,000 followers of a key of 1 MiB that changed every second, at a node with two processors. Another address's follower of that key had no `current` for 14.9 s, which misses W3.
Its followers of 1 KB and 20 KB, and its reads and writes, were not delayed.

**Cause.** Streams take turns of 64 KiB in the order of their arrival, whatever their client. A client library stays while 8 KiB a second arrive, because it cannot tell that from its own slow link.

**Options.** Turns by client in `streamQueue` would cover HTTP/1.1 while processors are the limit. HTTP/2 streams have goroutines instead, and a full link is shared by TCP connection.
A complete fix therefore needs a budget of bytes a second for each client, and the node does not know its link's rate.

**Test.** `TestStreamOfAnotherClientPassesAFloodOfStreams` is an expected failure, and checks the order of the queue only.
