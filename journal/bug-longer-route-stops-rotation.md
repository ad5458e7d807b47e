# A longer round trip stops rotations and fails writes

Fixed, apart from [the first seconds of a rise of all routes](bug-rise-of-all-routes-refuses-writes.md). **Found by** two independent tests of the changes for busy links,
which delayed the peer traffic of a running cluster, without loss or a limit on its rate. The release had none of these bugs.

| Round trip | Load | Effect |
|---|---|---|
| 120 to 160 ms | PUTs of 60 KB | 47 of 60 timed out. |
| 40 to 100 ms | 60 PUTs of 3 KB a second | One epoch of 10 s lasted over 44 s, and 33 to 45% of the PUTs were refused. |
| After the first fix: between 3 zones, from 30 ms to 100 to 180 ms | The same | 53% were refused in the first 20 s, and still 7% after 70 s. |
| After the first fix: 220 to 300 ms | The same | 52% were refused, with no end. At 250 to 330 ms, an import took 161 s instead of 21. |

**Cause.** [The windows](bulk-window.md) and [the leader's limit on values](write-fan-out.md) took every new delay for a queue. The distances of peers follow a longer route only after about 30 s, and never while all peers are slow.

## The rule

A write's copies never pause. The limit on values and the pause of maintenance yield only to a delay that has both properties of a queue on the node's own link (`rpc/route_delay.go`):

- **It delays local peers too,** which are those of the node's zone at no distance. The signal is the lesser of their delay and that of all peers, so one slow local peer does not raise it.
  A leader pings a local peer if its requests give no sample. Without a sample for 4 s, all peers count.
- **It empties now and then,** once its senders yield. A delay that every round trip has had for 2 to 4 s does not count, whatever its size.

The read limit still counts every delay, because saturated processors look the same.

## The options

The first two columns are the refused ones of 2,400 PUTs on 21 real nodes, in one run each. The last is the missed reads of `TestMeasureSlowHosts` with four times the writes, on the hosts of [write-fan-out.md](write-fan-out.md) and seeds 31 to 36.

| Design | Between zones | All routes | Missed reads of each seed |
|---|---|---|---|
| The first fix: one lasting delay for all peers, up to 150 ms | See above | See above | 3,794; 365; 714; 5; 455; 1,011 |
| A lasting delay for each zone, and over 150 ms only after 6 s | 320 | 343 | 1,091; 0; 983; 431; 955; 1,365 |
| Local peers, and a lasting delay up to 150 ms | | Over two thirds in the simulator | 3,842; 0; 360; 25; 1,019; 1,106 |
| **Chosen:** local peers, and any lasting delay | 0 | 224, all in the first 10 s | 3,994; 0; 360; 25; 1,019; 1,106 |

- **One minimum over all peers** stays at zero as long as one peer is in the node's own zone.
- **A minimum for each zone** refused writes again after 20 s. The likely causes are that a new leader has few samples, and that one peer whose distance has followed the rise resets its zone's minimum.
  One for each peer would have about one sample in a period, and so would take every queue for a route. It was not built.
- **The limit of 150 ms** was meant for queues that stay full. It changed the misses of one seed in six, by 4%.

With the rule, [the busy links](busy-links.md) missed no read in 7 valid runs of 7: seeds 7101, 7103, 7105 and 7107 with writes (154,169 reads), and 7102, 7104 and 7106 as controls (29,685).

## Costs

- A queue on a link that only other zones' traffic passes, such as a site's uplink, no longer limits values or pauses maintenance. The release did neither. No test has such a link.
- Nor does a queue that never empties in 2 to 4 s, apart from its variation.

**Tests.** `TestLeaderAdmitsValuesAfterRoutesBetweenSitesBecomeLonger` saved 41 to 71% of its writes without the rule. Also `TestLeaderAdmitsValuesAfterAllRoutesBecomeLonger`, `TestDelayOfLocalPeersLimitsTheAvoidableDelay`,
`TestMaintenanceDoesNotPauseOnAVeryLongRoute`, `TestOnlyMaintenanceYieldsToANewDelay` and `TestMaintenanceStopsYieldingToALastingDelay`.
