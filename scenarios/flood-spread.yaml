# A flood of 145,000 reads/s, which is 5,800 for each of 10% of the nodes, is spread over 45% of them. It must not turn
# the nodes' limits against the readers.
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

attacks:
  - mode: flood
    share: 0.45
    lossless_share: 1
    flood_requests: distinct
    flood_reads_per_node: 1261
    flood_connections: 111

faults:
  - {kind: rolling_crash, share: 0.02, downtime: 10s}

gates:
  promises: [A1]
  max_resident_mib: 256
