# One step of a clock stopped a cluster that had a node down

Fixed by undoing its cause, which was never released. Found by an independent test of clocks: `clock_step_stops_cluster`.

**Symptom.** One of 3 nodes is down, and another's wall clock steps ahead by 35 s. Every shard then waited for the absent node. So did 9 nodes whose 8 running clocks stepped.

**Cause.** A node took a jump of over 30 s for [a memory snapshot](bug-memory-snapshot-repeats-state.md), and restarted. A small cluster [needs all members after a restart](bug-restart-stops-small-cluster.md).

| Option | Verdict |
|---|---|
| Restart only if the cluster time has jumped too | Analysed only. A step of most clocks still restarts most nodes, and so does a long pause of a machine. |
| Keep the state if the reachable peers confirm the counters | Analysed only. Counter reports already stop a node that a peer can refute, and the other peers prove nothing. |
| Restart only at a new generation counter | Chosen. |

**Cost.** Without a VMClock device, a node that resumes from a snapshot again runs until a peer can tell, as in the last release. The jump helped only once the clock was corrected, and only after an action that the manual forbids.
A step of a clock is routine, and the way out of its outage could lose writes.

**Test.** The script, at both sizes. The detector has no clock as an input any more, so `TestResumedNodeSendsNoMessage` covers only the counter. No test in the repository steps a real process's clock.
