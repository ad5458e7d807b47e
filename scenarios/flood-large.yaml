# The attacked nodes lose no packets, and receive as many reads of 1 MiB values as they accept.
nodes: 256
duration: 40s

cluster:
  epoch: 30s

keys:
  count: 20000
  large_count: 128

workload:
  reads_per_node: 36.72
  writes_per_node: 1.211

attacks:
  - mode: flood
    share: 0.1
    lossless_share: 1
    flood_requests: large
    flood_unlimited: true
    flood_connections: 512

faults:
  - {kind: rolling_crash, share: 0.02, downtime: 10s}

gates:
  promises: [A1, A3, A4, A5, A7, A8]
  max_resident_mib: 256
