# The harness

The problem: attack real processes on one machine or on 1,000, through one code path, with no machine giving
commands to another, and without the harness itself producing false violations or hiding true ones.

All figures are from a 32-core virtual machine that other work was using (load average 6 to 40), with at most 32 nodes.

## One schedule for one machine and for many
A phase has a length. On one machine it is a timeout, and on several it is exact. A barrier between machines would
save idle time, but a machine without power would then stop the others, and power loss is one of the tests.

All machines must block the same nodes. There were two options:

| Option | Result |
|---|---|
| Freeze the layout briefly, and let each machine take a snapshot | Not built. It changes the system under test at the cutoff, and a flush can still move pages between two snapshots. |
| Machine 0 stores its snapshot in the store, and all compute the plan from it | Chosen. The groups and the 4,000 most valuable objects of a 4,096-node cluster fit one value; a test checks that. |

`internal/devcluster` draws random keys, which machines would have to exchange. The harness derives them from a hash
of the run's parameters, on one machine too, so that there is one path.

**A mistake.** The first version called `syncfs` after creating the nodes' files. That also waits for every other
program's dirty pages: it took about 8 s on the busy machine, and the machines missed a 6 s startup phase in two of two runs.
With an `fsync` of each of its own files, the same unchanged scenario passed.

## The firewall
- Packets are dropped on input, including those that a blocked node sends, so no sender gets `EPERM`.
- Matching by address and port misses a node's outbound TLS streams, whose source port is ephemeral. A blocked node could
  then still send large messages. On one machine the source address identifies them. Where nodes share an address, each
  runs as its own Unix group, and an output rule matches that. TCP treats that drop as loss; a test checks it.
- On one machine the attacker's reads are exempt from a flood's random loss. Otherwise its own connections would mostly wait
  for retransmissions, and the node would get little load. This is reasoned, not measured.

## Wipes and old disks
A fixed interval between disk faults would assume that rotation keeps its pace, which is what the faults disturb. So the
harness watches the directory, and skips a fault while k earlier ones have not been followed by two rotations of every
shard. A machine cannot know whether another skipped one, so it counts all planned faults of the others.

## Unknown writes
Resolving every unknown write at the end tests resolution, but it also cancels every pending write, and leaves the checker
no unknown write. Three quarters are resolved, and the rest stay unknown.

## The cost of the load generator
10,000 reads/s to 32 nodes, against a stand-in for the protocol code. CPU of the generator over 10 s:

| `GOMAXPROCS` | Cores used | Resident memory |
|---|---|---|
| 32 | 2.6, 2.4, 2.1 | 1.1 GB |
| 8 | 2.2, 2.0 | 0.6 GB |
| 4 | 1.8, 1.8, 1.8 | 0.4 GB |

At 4, the profile has 31% in socket system calls and 20% in the scheduler, so the harness's own code is not the cost. The generator
was limited to 8, until [that made the TLS scenario fail](tls-connections.md).

## `GOMAXPROCS` of the nodes
32 real nodes at 36.7 reads/s and 1.2 writes/s each, a 5 s epoch, 3 nodes blocked, alternating runs of 12 s:

| `GOMAXPROCS` | CPU of a node | p99.9 in the worst 5 s | Peak resident memory |
|---|---|---|---|
| 1 | 14.2%, 14.4% | 90, 79 ms | 50 MiB |
| 2 | 17.5%, 17.4% | 73, 90 ms | 50 MiB |

The first guess was 2. The default is 1: it saves 18% of the CPU, and these runs show no difference in latency.
