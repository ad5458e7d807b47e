# Clients that do not read fill the kernel's memory beyond `memory_limit`

**Open.** 5,000 followers that did not read held 325 MiB in the sockets of a node with a `memory_limit` of 256 MiB. The process had 149 MiB, and answered every other request.
The run had no limit on the machine's memory, so the effect of reaching one is not measured.

**Cause.** A socket takes 64 KiB of unsent bytes, and the node admits a connection for each 40 KiB of its limit. The default limit leaves only a third as much for the kernel.
Any response of that size does the same. The connection is closed after 15 s, and the client can open another.

**Options.** A limit of 13 KiB would fit, but is less than a TLS record, and would add system calls to every large read. The node could instead count the connections whose writes are blocked, and evict beyond a budget.

**Test.** `TestUnsentBytesFitBesideTheMemoryLimit` is an expected failure.
