# The full-scale run

**It failed, and the target is not shown.** One attempt at load, with 4,096 node processes on 148 virtual machines of 8 cores
behind a userspace overlay network. It was aborted before the attack, so no history was checked.

| Step | Result |
|---|---|
| Start | All 4,096 nodes in 5.9 s |
| Import | 70,000 to 85,000 keys/s. 3 million keys took 43 s. An attempt at 20 million did not finish in the 160 s that it had. |
| The attacker's snapshot | Would have disabled 7 of 256 shards |
| Memory | 58 to 76 MiB a node |
| 150,000 reads/s | The overlay's tunnel process reached 99% of a core, and goodput collapsed |

The load started at its full rate, with no connection open. Whether a ramp would have passed is not known. The collapse
looks like that of `journal/overload.md`, so the next attempt should follow the patch there, and ramp its load.

The maintenance traffic of A6 is therefore only simulated and calculated (`journal/maintenance-bytes.md`).
