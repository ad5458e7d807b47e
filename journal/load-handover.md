# Generators hand their load over when their host stalls them

## The problem

Every run of over 1,000 nodes at the full rates was invalid. In the three after the storm's fix, the hosts stalled 5 to 10 of the 38 generators. The readers at the other generators missed 184 reads in the first, and none in the next two.
One generator that is 50 ms late in 0.1% of its operations decides the run, and `full-scale.yaml` has 27,000 generator-seconds.

## What the run of `4cb61cca` showed

It had 171 machines, with steal and late reads for every 5 s.

- **Lag needs a high steal.** Of the 5 s steps with over 30 late reads, every one had at least 40% of steal. No generator that stayed under 40% lagged by over 11 ms.
- **That steal takes seconds to build up.** The two worst generators went from about 20% to 54 and 60% in one step, and had no late read in it. The other four had crossed 25% at least a minute before such a step.
- It belongs to the host. Two generators had the same steal in every step.

## Options

| Option | Result |
|---|---|
| Larger generators | [No gain.](full-scale.md#89f5c53d-no-miss-at-a-generator-on-schedule-and-invalid) |
| Choose the generators by a measurement before the run | Its correlation with the later steal was 0.26. Of the best 28 machines, eight later passed 45%. |
| Choose them by a rehearsal under the real load | The correlation was 0.87 over the next three minutes. But of the best 26 machines in a window of 20 s, one usually passed 35% within those minutes, and the run lasts 14. |
| Keep the generators' cores spinning | Not tried. It would take more of a shared host for no work. |
| Count only the generators on schedule | That changes the rule, so it decides no gate. |
| **Move the load while the steal is high (chosen)** | Below. |

A generator pauses within a second of passing 25%, and the others take over its rate within another. While paused, it measures the steal under a synthetic load, because an idle machine shows little on any host.
It resumes after 5 s under 18%, over 15 s.

The rule of validity is unchanged: every operation that any generator schedules counts toward its lag and toward the gates. The decision never sees a request's result, so it cannot hide a collapse of the cluster.
It does remove readers on starved machines from the run, which is its purpose. Machines with nodes keep whatever steal they get. The total rate is low by one generator's share for about a second after each pause.

At most 40% may pause, but each generator first checked that only against weights that were a second old. All that passed 25% in the same second stayed paused, so the whole load could stop.
Those with the highest indexes now resume at once. The runs below preceded that fix.

## Results

| `fourfold-rates.yaml` | `4cb61cca`, 38 fixed generators | `1ca7b6dd`, 48 that can pause |
|---|---|---|
| Steal at the median machine; at the p90 machine with nodes | 2.3%; 13% | 10.6%; 33% |
| Worst lag at p99.9 | 4,352 ms | 476 ms |
| Generators over 50 ms | 5 | 8 |
| Missed reads | 98,680 | 10 |

**The second run was invalid too,** on much busier hosts, whose steal alone exceeded the limit of 10%. It resumed a generator only after 10 s under 12%, so 14 to 20 were paused at all times, near the limit of 19. At least five of the eight late generators then had to continue at 35 to 57% of steal.
On the steal of that run's other machines, a wait of 5 s under 20% pauses about a fifth fewer (calculated). The chosen threshold is 18%. Two generators went from under 25% to a stall within one step, and one was late at low steal, which is untraced.
The measurement before the run did not tell the two hours apart: its median was 3.4 and 4.6%.

With the shorter wait, [the full size](full-scale.md#the-full-size-at-4c344824-passed) was valid, at 2.6% of steal: its worst lag was 18 ms. The first run above had about the same median steal and was invalid,
but its worst hosts were far busier: a machine with nodes lost up to 56% during the attack, against 20%. There is no run of the same hour without the handover, so its gain alone is not measured.
