# Where the time goes

## Method

`report.txt` starts with these figures.

- Each machine records the kernel's CPU counters for each phase and every 5 s, and each node its own CPU time.
- A reader divides each read among its generator's lag, the attempts before the answered one, and that attempt.
- The coordinator divides it among [the causes of its waits](slow-reads.md). Replies normally carry only waits of 50 ms or more, so a typical barrier counted as transit.
  In the harness they carry every wait from 1 ms on, which adds 22 bytes to most replies. Each wait is rounded down to milliseconds.
  Counters at the members were the alternative, but a relay merges requests, so they cannot be added up for one read.
