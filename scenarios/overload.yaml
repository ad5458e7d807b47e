# The reads rise to 8 times the normal rate for 10 s during the attack. Memory stays bounded, and the cluster
# recovers unaided.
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
  bursts:
    - {start: 30s, duration: 10s, read_factor: 8}

attacks:
  - {mode: block, target: hottest, share: 0.1}

faults:
  - {kind: rolling_crash, share: 0.02, downtime: 10s}

gates:
  promises: [A7]
  max_resident_mib: 128
