# A new TLS connection for every read

`tls-connections.yaml` missed 40 to 50% of its reads, also with half of the nodes. There were three causes.
[first-release-figures.md](first-release-figures.md#a-new-tls-connection-for-every-read) has the current figures.

## The load generator had 8 threads

With 128 nodes, half of the machine was idle while the generator used 6 to 6.7 cores. A read with a handshake costs it 1.1 to 1.3 ms.
The limit is gone, and each report now has the generator's and the machine's CPU time.

## The Go client sustained an overload

Without that limit, 256 nodes had no miss from the 5th to the 160th second, and then collapsed until the end of the run. The client's rate
floor allowed its usual rate although the capacity had fallen below it. Once attempts took 400 ms, every read also sent a hedge.
[The overload entry](overload.md#one-machine-collapsed-again) has the fixes.

## The kernel left cores idle

Six of 32 cores were idle while 240 to 300 threads were runnable. I changed the settings of the live processes every 7 s, because the
host's speed varied by a third between runs. Goodput at 11,750 offered reads/s, in three alternations:

| Cores | Reads/s |
|---|---|
| All shared | 8,483; 8,544; 8,278 |
| Nodes on 23, the generator on all | 8,501; 9,052; 9,267 |
| **Chosen, as `--load-cores`:** nodes on 22, the generator on the other 10 | 10,112; 10,842; 11,640 |

With these changes, `d8bea5e` had no miss on three seeds, against 780,896 to 1,068,806 for `f5a579d` in alternate runs. The
[fourth check](independent-check-4.md) then made me loosen the rate floor, and `5324d19` missed on two seeds, though it recovered. Those runs used
another instance of the machine, and both were nearly saturated, so I do not know whether the floor or the host made the difference.

## Hedges took the spare capacity

A trace of the window showed two more faults. Single shortened runs, with about 440,000 reads:

| Client | Misses | Hedges |
|---|---|---|
| Attempts that found no free connection counted as latencies of zero. The median fell to 0, and the window grew to 15,000. | 83,231 | 252,405 |
| They do not count, and the backoff after a handshake follows the median | 51,467 | 76,105 |
| Also: while calls wait and attempts queue, that backoff postpones a latest time | 97 | 20,481 |

In alternate full runs, `57138cc` missed 527,319, 2 and 0 reads, and `e401393` missed 0, 0 and 128,478. Each version failed in the one run in
which the host took over 3% of the time, so the host, and not the rate floor, is the probable cause of the earlier difference. In the other runs
hedges fell from about 300,000 to 30,000, and the median from 77–99 to 45–54 ms. The machine has no reserve: the generator takes 10 of its 32 cores.

Six more alternate runs fell on a busy host. `e401393` missed 1,118,617, 605,537 and 1,275,411 reads, while the host took 31, 10 and 26% of the attack
phase. `2ed447f` missed 803,037, 148,929 and none, at 17, 1 and 0.1%. Its second run had 95,772 of them outside that phase, and lost 3% over its
whole length. The conditions differed too much to compare the commits. The scenario needs a machine with a reserve.

On a quiet host, in alternate runs, `b7e6ef3` missed 12,725, 1 and 0 reads, and `a5847a2` none. The 12,725 were outside the attack phase.

## The profile

Shares of the saturated machine, with data on tmpfs:

| | Nodes | Generator |
|---|---|---|
| Total | 54% | 37% |
| The handshake | 16% | 20% |
| Of that, X25519MLKEM768 | 7% | 10% |
| Of that, the certificate and its signature | 2% | 5% |

| Change | Alone | Kept |
|---|---|---|
| A self-signed certificate, so that the generator verifies no chain | 2.8% of the machine. A node's work is unchanged. | Yes |
| `TCP_DEFER_ACCEPT` | Nodes at 52.3% against 52.2% | No |
| Nodes at the generator's priority | Four times the misses, in one run | No |
| `SCHED_BATCH` or `SCHED_IDLE` for the nodes | No change in idle time | No |

Not tried: preferring plain X25519, which would give up post-quantum secrecy for about 6% of a node's time.
