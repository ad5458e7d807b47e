# The whole job, for several machines: 4,096 nodes with default settings, 200 million keys, 150,000 reads/s and 5,000
# writes/s. 409 nodes are blocked for 5 minutes, and then 409 are flooded for 5 minutes at 25 times their normal rate.
# Meanwhile 2% crash, and one machine's nodes are all killed and restarted. Clients use TLS, and the write buffers start full.
# The schedule takes 826 s.
nodes: 4096
duration: 10m

cluster: {profiled_nodes: 4, tls: true}

schedule:
  startup: 30s
  preload: 1s
  snapshot: 25s
  rotation: 80s
  recovery: 20s
  final_read: 60s

keys:
  count: 200000000
  pregenerate: true
  full_write_buffers: true

workload:
  reads_per_node: 36.62
  writes_per_node: 1.221
  ramp_up: 45s

attacks:
  - {mode: block, target: hottest, share: 0.1, duration: 5m}
  - {mode: flood, target: hottest, share: 0.1, start: 5m, lossless_share: 0.5, flood_requests: distinct, flood_connections: 512}

faults:
  - {kind: rolling_crash, share: 0.02, downtime: 10s}
  - {kind: kill_machine, start: 150s, downtime: 20s}

gates:
  promises: [A1, A3, A4, A5, A6, A7, A8]
  max_resident_mib: 256
