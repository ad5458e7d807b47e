# An election night's rates, for several machines: 1,024 nodes with full shards, each with four times the brief's reads
# and writes. 102 nodes are blocked for a minute, and then 102 are flooded for a minute as in full-scale.yaml, while 2% crash.
nodes: 1024
duration: 2m

cluster: {profiled_nodes: 4}

schedule:
  startup: 30s
  preload: 1s
  snapshot: 25s
  rotation: 80s
  recovery: 20s
  final_read: 30s

keys:
  count: 50000000
  pregenerate: true

workload:
  reads_per_node: 146.48
  writes_per_node: 4.884
  ramp_up: 45s

attacks:
  - {mode: block, target: hottest, share: 0.1, duration: 1m}
  - {mode: flood, target: hottest, share: 0.1, start: 1m, flood_reads_per_node: 915, lossless_share: 0.5, flood_requests: distinct, flood_connections: 512}

faults:
  - {kind: rolling_crash, share: 0.02, downtime: 10s}

gates:
  promises: [A1, A3, A4, A5, A6, A7, A8]
  max_resident_mib: 256
