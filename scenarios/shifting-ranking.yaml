# A steep distribution, in which other keys become the most read every 8 s.
nodes: 256
duration: 40s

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
  zipf_exponent: 1.25
  ranking_shift_period: 8s

attacks:
  - {mode: block, target: hottest, share: 0.1}

faults:
  - {kind: rolling_crash, share: 0.02, downtime: 10s}

gates:
  promises: [A1, A2, A3, A4, A5, A7]
  max_resident_mib: 256
