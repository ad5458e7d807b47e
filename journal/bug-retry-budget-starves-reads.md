# The retry budget starves reads at the onset of an attack

Fixed for a client without a sign of a lasting overload. **Found by** [the run at four times the rates](full-scale.md#four-times-the-rates), in 6 of its 10 misses.

**Symptom.** A read was refused or its hedge declined, and it made no further attempt for up to 1.4 s.

**Cause.** One refusal or decline counted as an overload, and so lengthened the interval between attempts outside the budget from 400 to 1,000 ms. But the onset of a block causes both, and one unlucky read empties the budget for the next.
A read then had one retry, which a blocked node could take.

**Fix.** The longer interval needs a lasting sign too: the client's last call had no result, its throttle is active, or a node has reported an overloaded cluster to this read. Writes are unchanged.

The model has 12% of the nodes blocked. For 3 s, the others decline every hedge, and refuse 30 or 50% of the other attempts. These are the misses of 80,000 reads, by apps with 2.4 reads a second:

| Variant | 30% | 50% | Verdict |
|---|---|---|---|
| Before | 76 | 793 | |
| An attempt in each late round without a pending one, within the budget | 66 | 876 | |
| Four times the income for an answer | 33 | 406 | |
| A free attempt in the last round | 31 | 407 | |
| An answered read returns its retries | 18 | 232 | Together with the next row, phones on a network that is 65% full collapsed on 7 of 12 seeds, instead of 4. |
| A free attempt in each late round of any read | 20 | 232 | `slow-link-recovery` collapsed on 1 of 16 seeds. |
| **Chosen** | Not run | 199 | `refusing-45` misses reads on 1 of 16 seeds, instead of 7. |

**Cost.** When every node refuses without reporting an overloaded cluster, a client's first read makes 15 attempts instead of 13. No promise covers refusals by half of the nodes, and the misses that remain there are of that kind.

**Tests.** `TestRefusalsAtTheOnsetOfABlockDoNotStarveReads`, `TestRefusedReadWithoutRetryBudgetHasAnAttemptInEachLateRound`, and the traces.
