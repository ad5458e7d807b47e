# A8 counts the sweep as the flood's spread

Not fixed; it is in the harness only. **Found by** `flood-watches.yaml`, which failed A8 with 1.54 and missed no read.

**Cause.** A8 divides the requests during the flood by those of the baseline. The sweep reads every key during the attack only, which adds 13.7 reads a second to each node's 36.7.
These are the requests a second at a node that is not flooded, with 128 nodes on 16 cores and seed 201, over windows of 10 s:

| Run | Baseline: clients; peers | Attack: clients; peers | Worst ratio |
|---|---|---|---|
| The file without its flood | 38; 125 | 50 to 52; 152 to 160 | 1.29 |
| The file | 38; 124 | 51 to 58; 171 to 204 | 1.64 |
| The file again | 38; 120 | 55 to 62; 174 to 197 | About 1.68 |

So a read of the sweep costs about 3.3 requests, and the flood itself adds 0.35 to 0.4 in its worst window. That is within the promise, and above the goal of 1.2.
On 24 nodes with 20,000 keys and no flood, the sweep's 14.6 reads a second came with 31 to 79 further requests, and 57 on average.

**Withdrawn fix, 50cdba78.** A8 subtracted three requests for each answered read of the sweep: the client's, the coordinator's and one fetch. The limit, the baseline and every scenario are unchanged.

**Cost.** The same record now has a lower A8: by 0.26 in this scenario, and by about 0.04 or less where the sweep adds 5%. Three is a measured bound, not a proven one.

| Option | Verdict |
|---|---|
| Subtract two requests, which need no measurement | Tried first. The third run above then had 1.51, of which the sweep was still 0.11. **Three was chosen after that failure,** from the run without a flood. |
| Sweep during the baseline too, or scale the baseline | The flood could then add half of a larger baseline. |
| A smaller or longer sweep | It reads fewer keys, or lowers the load. |

**Runs with the fix.** Four runs had 16 cores each, two at a time, and all were invalid. Seeds 201 and 202 had an A8 of 1.47 and 1.35 and missed no read, with lags of 121 and 203 ms on a machine that was 78% busy.
Seeds 202 and 203 collapsed on a starved host, with lags of over 2 s, 155,057 and 165,482 misses of A1, and an A8 of 1.57 and 1.47.
With all 32 cores, seed 201 had 1.19 and missed no read, but was invalid too, with a lag of 83 ms that was not traced.

**Why it was withdrawn.** An independent check measured 2.1 to 2.3 requests for such a read on 16 nodes, so three is no lower bound, and a true 1.53 would have passed. A replaced test must be as strict, so A8 includes the sweep again, and `flood-watches` still fails it.
The same pair of runs showed that the sweep dilutes A5: 0.78 with it, and 1.02 without. The scenarios that have an A5 gate were not measured.
