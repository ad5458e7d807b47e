# Floods and overload

Blocking was easy: hedging handled it in the first run. Every hard failure was a feedback loop, in which slowness caused
duplicates and duplicates caused slowness. The figures are from single runs of 256 nodes, on 8 to 32 virtual machines of
8 cores behind a userspace overlay network, unless they say otherwise. Where several changes went into one run, their
separate gains were not measured here; `journal/ablations.md` has some of them.

## A flood of 10% took down the other 90%

First run of `flood.yaml`: 37% of the protected reads missed, peer requests rose from 3.3 to 24 a read, and the cluster had
not recovered 19 s after the flood. Hedges went from 150 to 130,000 a second, and barriers from 900 to 5,400.

A flooded node accepted the attacker's reads, lost most replies, hedged each read up to ten times, and suspected nearly
every peer. Its reads then reached members outside their time slots, and each cost a whole barrier.

- **A hedge budget.** Hedges add at most a quarter to a node's requests. Half of it is reserved for first hedges.
- **Self-health.** A node that loses requests to over 30% of its peers admits 6 reads at a time.

Result: no miss, and 1.20 times the peer requests. A flood that moves every 5 s still cost 2.01 times. Three further
changes brought that to 1.76, 1.70 and 1.58: an impaired node forgets its suspicions and keeps to the slot's member, and runs one
barrier at a time; a barrier's interval grows with the members that it asks; and only the excess reads of a slightly hot
shard move to relays, which came last.

Wrong guess: the first self-health rule counted a peer as lossy if any request to it was lost in the window, and an
impaired node declined new groups. Under steady loss every node of a small cluster then declined, and rotation stopped.
The simulator found it in 33 of 100,800 seeds. Now each peer gives one sample, and an impaired node only comes last.

## One lost shard took down the healthy ones

In the control, each read of a broken shard held up to eleven connections for 1.5 s. The generator ran out, and 88% of the
reads of healthy shards missed. A breaker in the coordinator alone did not help: the client retried its quick errors at once.
With the client spacing its attempts after two `unavailable` answers, and not blaming the endpoint for them, 0.07% missed.

## Eight times the load collapsed the cluster

75,000 reads/s for 10 s gave a goodput near zero, which lasted 12 to 19 s beyond the burst, while the nodes used an eighth of
the processors.

| Change | Misses | Recovered |
|---|---|---|
| None | 619,000 | no |
| Several members share a slot above 1,500 requests a second | 659,000 | no |
| Also: refuse requests beyond Little's law while reads are slow; a client in an overloaded cluster makes 4 attempts, not 11 | 0 | in 1 s |

The last run also had the first speed work (`journal/speed.md`) and a lower threshold for relays.

**That result did not hold.** Repeated on 32 machines, 2 of 4 runs collapsed again. On 49 machines all 3 passed. The system
is bistable: once the network itself drops packets, every node loses requests, and the hedges that remain keep it saturated.

One experiment, with 128 nodes on 4 machines and 37,600 reads/s for 15 s, one run each:

| | Goodput in the burst | Recovered | Peak memory |
|---|---|---|---|
| Unchanged | 30 to 150 reads/s | Not after 19 s | 79 MiB |
| Hedges beyond the budget back off, an impaired node admits 2 reads and gossips less, and a client whose median latency is over 400 ms makes no second attempt | 5,000 to 13,800 reads/s, after a dip of 2 s | In 11 s | 80 MiB |

It is a patch in commit `1f4b5b4`, and not adopted yet: it removes hedges that A1 relies on, and has not been run under
the 10% attack. It also needs the same rule in the JavaScript client.

Rejected without a run: letting each coordinator derive the slot's width from its own client rate. A flood of one node
without packet loss would then scatter barriers over every group. Members measure the width, and send it in their replies.

## The load generator is part of the system

One load machine for 9,400 reads/s was at its limit in that network, and three scenarios failed on it before their
attack began or for that reason alone. With the load spread over all machines they passed unchanged.
