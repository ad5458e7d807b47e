# Probing: what timed reads tell an attacker about a group

## The problem

A group is secret, but an attacker can block candidates and time its own reads of one key. If it finds a majority within
the life of a group, it stalls the shard: a group without a majority cannot rotate. The default epoch is 60 s, and a
group lives for 0.75 to 1.25 epochs, so for up to 75 s.

Two hedges depend on the blocked set:

| Hedge | Happens if | Delay | Change of its odds for each blocked member, group of 27 (model) |
|---|---|---|---|
| The coordinator's | The member of the 100 ms slot is blocked | 50 ms | 3.7 points |
| The barrier's | More of the asked members are blocked than the barrier has spares | 15 ms | About 25 points, with one spare |

The failure detector hides neither. The attacker uses a random coordinator for each read, and changes the set before a
member suspects anyone.

## Method

`internal/lab/probing` attacks the simulator, which has no scheduling noise and applies a block instantly. The layout is
frozen, so the attacker has one group for the whole run, and no early rotation. At most 10% of the nodes are blocked. An
observation is the minimum latency of 7 reads, which removes the wait for a paced barrier.

```sh
go test ./internal/lab/probing -v -run Measure -strategy bayesian -nodes 256 -trial-time 100ms -seeds 5
```

| Strategy | How it searches |
|---|---|
| `turns` | Assumes that slot s belongs to member s mod size, and runs a noisy binary search for each member |
| `bayesian` | Samples the posterior of the whole group from both hedges (Metropolis), and blocks the least certain nodes |
| `within-slot` | Changes the set several times in a slot, to search for that slot's member |

Each cell is the range, over the seeds, of the members in the attacker's best 10%. **Bold** means that a seed reached the
majority. The variants without a commit are one-line changes to db510c9.

## 256 nodes: group of 27, majority 14, chance 2.6

| Code | Attacker, and time for each set | Seeds | 15 s | 30 s | 60 s | 120 s | 240 s |
|---|---|---|---|---|---|---|---|
| Members in turn (before db510c9) | `turns`, 100 ms | 5 | 6–10 | **13–16** | **16–20** | **19–21** | **15–20** |
| | `bayesian`, 100 ms | 5 | **12–14** | **17–20** | **21–24** | **25** | **25** |
| Member by secret hash (db510c9) | `turns`, 100 ms | 5 | 2–5 | 2–5 | 2–8 | 2–5 | 2–5 |
| | `bayesian`, 100 ms | 5 | **10–14** | **15–19** | **20–24** | **25** | **25** |
| | `bayesian`, 100 ms, busy shard | 3 | 8–13 | **14–18** | **17–21** | **22–24** | |
| | `bayesian`, 1 s | 5 | 3–9 | 7–10 | **10–14** | **14–20** | **22–25** |
| size/5 spares | `bayesian`, 100 ms | 5 | 4–6 | 5–7 | 6–10 | **8–14** | **13–16** |
| Every member asked | `bayesian`, 100 ms | 5 | 3–6 | 5–8 | 7–12 | 8–12 | **13–17** |
| | `within-slot`, 25 ms | 3 | 6–8 | 8–11 | **10–16** | **17–19** | |
| Every member asked, and two members for each read | `bayesian`, 100 ms | 5 | 1–4 | 2–6 | 3–5 | 3–6 | 4–7 |
| | `within-slot`, 25 ms | 3 | 1–4 | 3–5 | 1–6 | 6–8 | |
| **Chosen:** size/8 spares, size/3 after a hedge (f57dabd) | `bayesian`, 100 ms | 5 | 2–6 | 5–9 | 6–8 | 8–13 | **12–15** |
| | `bayesian`, 100 ms, busy shard | 3 | 4–5 | 4–6 | 3–5 | 5–8 | |
| | `within-slot`, 25 ms | 3 | 3–8 | 7–9 | **10–14** | **18** | |

A busy shard has 590 other reads a second (`-background-reads`), the mean at the specified load. The others have none.

## 1,024 nodes: group of 33, majority 17, chance 3.3

Three seeds each, with a new set every 100 ms.

| Code | Attacker | 15 s | 30 s | 60 s | 120 s | 240 s |
|---|---|---|---|---|---|---|
| Members in turn | `turns` | 7–9 | **15–19** | **33** | **33** | **33** |
| | `bayesian` | **17–19** | **21–24** | **26–30** | | |
| Member by secret hash | `bayesian` | 11–15 | **19–21** | **26–29** | **32** | **32–33** |
| size/5 spares | `bayesian` | 4–7 | 5–11 | 5–16 | **7–19** | **18–27** |
| Every member asked | `bayesian` | 7–8 | 3–12 | 10–16 | **11–18** | **14–22** |
| **Chosen** | `bayesian` | 4–8 | 10–12 | 8–11 | 12–14 | |

## What we got wrong

- We took the order of the slots for the main leak. The secret hash does reduce `turns` to about chance, but the barrier's
  hedge still gave a majority in 15 to 30 s. No usable epoch is shorter than that.
- We expected a larger cluster to slow the search. It does not: a node is in a tenth of the sets at any size.
- We expected faster switching always to help. With every member asked, `within-slot` at 10 ms covered 4 and 8 members at
  60 s (two seeds), less than at 25 ms. The probable cause is that a paced barrier outlasts the set that it should test.

## Decision

A barrier asks size/8 spares. After its first hedge in a group, a member asks size/3. That leaks about as little as asking
every member, and costs the extra requests only after losses. Two members for each read close most of the remaining leak,
but double the reads at members, so they are not used.

**The figures support the 60 s epoch against an attacker that changes its set every 100 ms or more slowly.** With the chosen
code no seed reached a majority at 120 s, which is 1.6 times the longest life of a group. The limits of that statement:

- An attacker that switches 10% of the nodes cleanly every 25 ms, in phase with the slots, reached a majority of an idle
  shard at 60 s in one of three seeds. It had at most 9 of 14 at 30 s, so against it use an epoch of 24 s, whose groups live
  for at most 30 s.
- The margin at 1,024 nodes is uncertain. Asking every member should leak no more than the chosen code, yet one of its seeds
  had 16 of 17 at 60 s. Three seeds do not show the tail, and an attacker can try again in every epoch.
- Crashed members count toward the majority too, and none crashed here. With 2% down, that is about 0.5 members of 27.
- These are the best strategies that we found, not a bound. 4,096 nodes were not measured.

`scenarios/probing.yaml` runs the `bayesian` strategy against real processes, with rotation, load and crashes.
`TestAttackersStayBelowAMajority` fails if either closed leak returns.

## After faster barriers and hedges

256 nodes, at 60 s, before (`d947f10`) and after (`86da4c0`) the [changes to the read path](read-path.md):

| Attacker | Seeds | Before | After |
|---|---|---|---|
| `bayesian`, 100 ms | 5 | 6–11 | 7–11 |
| The same at 120 s | 5 | **10–15** | **7–14** |
| `turns`, 100 ms | 5 | 2–4 | 1–5 |
| `within-slot`, 25 ms | 10 | **9–15** | **12–17** |
| The same, with a timeout of 40 ms instead of waiting for the hedge | 10 | **10–17** | |
| `within-slot`, 10 ms, without relays for its key | 5 | **17–20** | **20–23** |

An earlier hedge tells `within-slot` its result earlier, as a timeout always could. Both versions are weaker against fast switching than the
tables above suggest: at 10 ms the earlier one lost a majority within 15 s on one seed.

Each member now has three slots in a shuffled cycle. With independent draws, the 25 ms attacker covered 15 to 19. With one slot each, a set that is held
for a cycle would reveal its exact count of members: about 2.7 bits in 2.7 s, against 0.7 (calculated).
