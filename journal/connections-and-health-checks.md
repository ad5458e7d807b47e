# One connection policy, and checks that see what clients see

## The problem

Five reproduction scripts failed on healthy or nearly healthy clusters. Administrative commands had their own transport, which
never tried a name's second address, repeated a slow lookup, and gave up at a node's 500 or a proxy's error page. `status` did not retry at all.
The health check saw only small datagrams and a node's own view, so it passed with every public port blocked, and while a small MTU failed writes on every node.

## Connections

Package `failover` now resolves, dials and classifies failures for the Go client, the administration client and the probes.

| Change | What it fixes alone |
|---|---|
| Addresses race, 250 ms apart, through the TLS handshake | `token create` with a blocked first address: a failure after 60 s became a success in 0.3 s. |
| A lookup outlives its attempt, and is cached | `status --check` with three URLs and a 5 s resolver: a timeout at 10 s became a success in 5.0 s. |
| Only a node's 4xx is final, and a failed node is probed last | About a third of 24 revocations failed beside an unwritable audit file. None does now. |
| A 200 needs a field of the expected document | Any JSON object of a proxy decoded as an empty success, also for a revocation. |
| Probes detect a lost request | Through nginx with one of three backends blocked, `status --check` takes 2.5 s, and `token create` up to 6.0 s. |

Each time is from one run on a busy machine.

The schedule of hedges is the one part that the clients do not share. These options were judged by reasoning, and only the last was built:

| Option | Why not |
|---|---|
| Hedge like a read, on latency | A survey takes up to 8 s when shards are down, so an outage would multiply it. |
| Only time out, after 25 s | `status` has 10 s, and a load balancer can send any request to a blocked node. |
| Hedge an action with a new ticket | The late copy could take effect after the command had continued, such as a second reset of a shard. |
| **Send another copy only when a probe of the same URL is lost** | Chosen. A probe has no token, so it costs the cluster nothing. All copies have one ticket, and a refusal waits for the other copies, which may have caused it. |

A proxy that drops one request and no probe still costs the attempt's 25 s. So does the loss of a request above 16 KiB, which [has no probes](independent-check-10.md#administrative-commands).

The first version retried every answer of a proxy until the timeout. The tests that end a command with a 418 showed the cost: a body limit
would take a minute to report, or never end a wait. Such statuses now get four attempts. Rotating through a name's addresses was
rejected, because a salvage and the end of a restore need one node.

## Public URLs

| Option | Result |
|---|---|
| Each node probes its own URL | It passes no firewall outside the machine. Rejected. |
| Nodes report probes to `status` | They know neither the private authority nor the load balancer, and may be unable to reach either. Rejected. |
| **`status` probes 32 URLs, and each node probes its successor for the alerts** | Chosen. With nftables, one blocked port gives exit code 1 and all give 2, in 3.0 s. |

A node cannot tell an expired intermediate certificate from an expired cross-signed root that no client needs: the two chains have the same shape.
Only a verification against the client's authorities can, so the probe decides between a warning and a critical result.

## Full-size datagrams

The obvious probe, one message of the largest unfragmented size, makes a datagram of only 1,324 bytes, because a frame leaves room for a handshake.
It would pass an MTU of 1,420, at which values of 1,300 bytes fail. The probe is therefore a message whose last two fragments share a datagram of exactly 1,452 bytes.

With all three nodes faulty, the check at first gave only a warning: the count of usable disks was skipped unless one was full or stalled. That also applied to blocked TCP, and is fixed for both.
Like the check of TCP, it passes once any peer answers, so it misses a small MTU between two sets of nodes inside one zone.
