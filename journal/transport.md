# Peer transport

## Problem

4,096 nodes talk all-to-all at low rates, so first contact is common, and wake-ups cost more than bytes. The
attacker has every private key and can spoof addresses, so a signature proves nothing: only receiving at the roster
address does. A flooded node loses up to 90% of its inbound packets. All numbers are from a shared 32-core AMD
EPYC virtual machine over loopback.

## Handshake

Only the chosen design was built. The other rows are counted from the protocols, not measured.

| Option | Round trips before data | Public-key work for a spoofed packet | Why not |
|---|---|---|---|
| Noise KK or IK (WireGuard) | 1 | Several X25519 operations | The first message is valid for anyone with the stolen key. Four X25519 operations and a key generation on each side |
| The same behind a mandatory cookie | 2 | None | One more round trip, and two packets in sequence must survive the loss |
| QUIC or DTLS for everything | 2 with address validation | None | Timers and connection state for each of 4,096 peers |
| **A signed X25519 key shared by all peers for 10 minutes, with single-use challenges** | 1 | None | Chosen |

Sharing the signed key makes an offer a copy of 128 bytes, so the cookie and the key exchange fit one round trip.
A side then needs one Ed25519 verification and one X25519 operation: 156 to 171 µs with the key derivation. Answering
a spoofed hello takes 102 to 111 ns plus the send. The price is a protocol of our own on the standard library's
primitives, with no formal analysis, and forward secrecy in steps of 10 minutes or more.

- The challenge is stored in the peer, not computed as a stateless cookie. The roster already bounds that state, and
  consuming it is what stops a replayed handshake from resetting a counter.
- Hellos have no rate limit. A limit for each peer lets spoofed hellos starve the real one.
- Every datagram carries the handshake block until the session is confirmed. With a single accept packet, a flooded
  node would usually see a later data packet first, and the handshake would restart. Reserving 128 bytes in every
  frame makes a 16 KB page 13 datagrams instead of 12.
- Both directions share one AES-GCM key, with the sender's ID in the nonce. The expanded key is most of the 1,315
  bytes of a peer.

## Restart of a peer

A reset packet loses the messages in flight, unless the sender keeps a retransmission buffer. Returning the whole
datagram needs no buffer on either side, and its tag authenticates the reset. Attaching an offer to it would save one
of the two round trips, but would make a 32-byte spoofed packet cause a 160-byte reply, so it was left out at first. [It now has a rate limit](packet-budget.md#sessions).

## System calls

Eight processes with GOMAXPROCS=4 each sent 400 requests a second (100 bytes, 1,100 in reply) to random peers for
3 s. The table has the CPU time of all processes, start-up and the load timer included, for each round trip. Three
alternating runs, with a throwaway program:

| Socket layer | CPU time, µs | Voluntary context switches |
|---|---|---|
| `x/net/ipv4` ReadBatch and WriteBatch | 729, 772, 786 | 12.5 to 13.0 |
| The same without the read that returns EAGAIN | 700, 733, 767 | 12.2 to 12.9 |
| That, with EPOLLOUT removed from the runtime's registration | 710, 724, 725 | 12.3 to 13.1 |
| No EAGAIN read, and `RawSyscall6` | 342, 357, 429 | 4.6 to 4.8 |
| That, with EPOLLOUT removed | 334, 362, 383 | 4.7 |

The committed code, alternating with the second row, took 328, 331 and 349 µs against 664, 725 and 758 µs.

Two guesses were wrong. The EAGAIN read was expected to matter, and its gain is within the noise. EPOLLOUT events after
each send were expected to wake the poller, and removing them changed nothing. The cost is in `Syscall6`: entering
a system call wakes the runtime's sysmon thread if it is parked, and sysmon then polls at 20 µs intervals. A call with
MSG_DONTWAIT cannot block, so `RawSyscall6` is valid. `x/net` offers no such variant and `x/sys/unix` has no wrapper
for these calls, so `socket_linux.go` builds the headers from `x/sys/unix` types. That also removes two allocations
for each received packet. The `x/net` version is in the commit "Add the peer transport: encrypted datagrams, fragments and TLS streams".

The gain applies to wake-ups that make no other system call. A node that also writes to an HTTP socket or a disk in the
same wake-up wakes sysmon anyway. With GOMAXPROCS=1, one run took 278 µs and 3.5 switches.

## Streams

A dial follows a UDP ping, so an unreachable peer holds no socket, and a restart is detected first. The first version
made one attempt, and lost the message in about half of 72 runs of the restart test at GOMAXPROCS 1 and 4, having passed at 32: a
delayed datagram from before the restart passed for the ping's reply, and the listener refused that session. Setup now
makes three attempts within one deadline.

## Not tried

- UDP segmentation offload for fragments, which was [built later](datagrams.md#segmentation-offload). It should cut the cost of a 16 KB page, but a firewall rule would then
  probably drop a page's datagrams together, which would make loss tests milder than a real flood.
- Retransmission of single fragments. At 40% loss a 16 KB page arrives with probability 0.6^13, or 0.1%, so the layers
  above must use another node.

## Measured cost at 3741562

`go test -run '^$' -bench . -count 3 ./internal/server/transport`, over loopback on a shared 32-core AMD EPYC virtual
machine with Go 1.26.8. Round trips have one flush in flight, and their CPU time covers both nodes and their wake-ups.

| Work | Time | CPU time |
|---|---|---|
| Round trip of one 1 KB message | 62 to 65 µs | 76 to 80 µs |
| Round trip of 20 messages of 50 bytes | 78 to 81 µs | 95 to 101 µs |
| Round trip of 32 messages of 1 KB | 527 to 571 µs | 1.1 to 1.2 ms |
| Round trip of 16 KB | 251 to 259 µs | 435 to 462 µs |
| Round trip of 1 MiB | 3.1 to 3.4 ms | 7.0 to 7.9 ms |
| One side of a handshake | 156 to 171 µs | |
| A spoofed packet, without the socket calls | 61 to 111 ns | |
| A flush with nothing queued | 2 to 3 ns | |
| Setting an unchanged roster of 4,096 nodes | 2.0 to 2.1 ms | |

A peer with a session takes 1,315 bytes, or 5.4 MB for 4,096 peers.
