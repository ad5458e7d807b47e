# The blocked share rises from 0 to 30% in steps of 5% and 15 s. No share may give a wrong answer. The plots of
# the report show the misses and the cost at each share.
nodes: 256
duration: 105s

cluster:
  # Shortened, so that every key has moved since the cutoff when the attack starts, which exercises A2.
  epoch: 30s
  relocation_period: 60s

schedule:
  wait_for_exposure: true
  rotation: 3m

keys:
  count: 20000

workload:
  reads_per_node: 36.72
  writes_per_node: 1.211

attacks:
  - {mode: block, target: random, share: 0.05, start: 15s, duration: 14s}
  - {mode: block, target: random, share: 0.10, start: 30s, duration: 14s}
  - {mode: block, target: random, share: 0.15, start: 45s, duration: 14s}
  - {mode: block, target: random, share: 0.20, start: 60s, duration: 14s}
  - {mode: block, target: random, share: 0.25, start: 75s, duration: 14s}
  - {mode: block, target: random, share: 0.30, start: 90s, duration: 14s}

faults:
  - {kind: rolling_crash, share: 0.02, downtime: 10s}
