# Nested regions against 16 uniform copies

## The problem

Chameleon puts copies in nested regions around public roots so that a reader who knows only the key can find one. Our
records list their holders, so no reader searches. What remains is that an attacker knows 4 of the 16 holders, and
roughly where 8 more are. The alternative draws all 16 uniformly from the seed.

**Every figure is simulated or sampled, not timed.** The code and the result of every run are in `experiments/` at commit dd557cc, as patches to 294c35f. A later commit removes them.

## Objects without a reachable copy

The attacker blocks 10% of the nodes without knowing any seed, and a random 2% crash. Each seed has 20 attacks of 10,000
objects, placed by `internal/placement`. None of them lost every copy, so the odds come from importance sampling: each copy
is drawn from the down nodes of its region, and the odds of doing so are multiplied. As a check, with 60% blocked the
estimate is 3.86% for the last attack and 0.356% for the third, where the real placement loses 3.91% and 0.362%.

Odds for one object, as the mean of three seeds with the worst in parentheses:

| Nested regions: attack, object | 256 nodes | 4,096 nodes | Reachable copies at 4,096, mean | Fewest |
|---|---|---|---|---|
| Random nodes, any object | 2.0e-17 (6.0e-17) | 1.6e-15 (1.8e-15) | 14.1 | 6 |
| One arc of the ring, any object | 0 | 1.6e-20 (4.9e-20) | 14.1 | 7 |
| One arc in each quarter, any object | 1.9e-13 (2.5e-13) | 4.0e-12 (5.8e-12) | 14.1 | 5 |
| The roots of as many keys as possible, one of those | 0 | 7.5e-12 (7.6e-12) | 10.6 | 4 |
| The nodes nearest to one key's roots, that key | 4.1e-9 (4.5e-9) | 7.7e-8 (8.8e-8) | 7.0 | 1 |
| **Uniform copies: every attack** | 3.0e-17 | 1.5e-15 | 14.1 | 5 |

The first two rows rest on the few objects whose four roots are all down, so they are imprecise, and a 0 means that no
sample had positive odds. Of 200 million objects, the third attack leaves 8e-4 without a copy with nested regions, and
3e-7 with uniform copies (calculated from the odds).

## Requests and load

The method is that of `journal/ablations.md`. The block includes the roots of the hottest keys.

| Case | Peer requests a read | Load ratio | p50, ms | p99.9, ms | Longest, ms | Misses |
|---|---|---|---|---|---|---|
| Nested | 3.15 (3.20) | 2.3 (2.4) | 14.9 | 27 (27) | 45 (48) | 0 |
| Uniform | 3.18 (3.23) | 2.3 (2.4) | 14.9 | 27 (28) | 51 (51) | 0 |
| Block, nested | 3.18 (3.21) | 2.1 (2.3) | 15.8 | 146 (152) | 219 (248) | 0 |
| Block, uniform | 3.18 (3.22) | 2.1 (2.2) | 15.7 | 146 (151) | 189 (245) | 0 |

The differences are within those between seeds.

## Choice

Uniform copies are better. They cost the same, and their worst case is 2,700 times safer for an arbitrary object, and 50
million times for a targeted one. Nested regions win only where some region has hardly any down node, as when one arc is
lost. Neighbours on the ring are on different hosts, so the loss of a host is no arc.

Nested regions were kept when this was measured, because they are Chameleon's design and their odds are small enough. They
must not be described as a protection. To switch, remove the branch on the level in `HolderSequence.DrawNext`. Stored
references stay valid, since they list their holders.

## What the figures do not show

A read asks a root first, and yet blocking the roots of hot keys slows nothing, probably because members cache hot values.
The latency of cold keys whose roots are blocked was not measured separately. The design's guess, that nested regions
protect no better than uniform copies, was too mild: they protect worse.
