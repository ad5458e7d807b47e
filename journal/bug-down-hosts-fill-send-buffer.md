# Powered-off hosts still filled the UDP send buffers

**Found by** the [release review](release-review.md) (KB56): with 8 hosts of the subnet down, a healthy peer got 335 of 600 messages.

**Cause.** Linux charges a datagram to its socket until ARP ends. The first 250 ms of datagrams to a silent peer used the main socket,
and a healthy but silent peer shared the second socket with the hosts that were down.

**Fix.** A datagram that finds the main socket full uses the second, and a full second socket is replaced by a new one. The kernel still bounds
the queue of each neighbor and interface.

**Cost.** About ten system calls for each full buffer. On a saturated link, the interface's queue drops datagrams instead of the socket.

**Test.** `TestUnresolvedNeighborsDoNotBlockOtherPeers` in `internal/server/transport`, which now fills both sockets.
