# An election night's followers under the attack of insider.yaml: 490 for each node, with five keys each, and half of
# them on one key that changes every second. It needs about 8 GiB for the followers.
nodes: 128
duration: 60s

keys:
  count: 100000

workload:
  reads_per_node: 36.72
  writes_per_node: 1.211

followers:
  per_node: 490
  hot_share: 0.5

attacks:
  - {mode: block, target: hottest, share: 0.1}

faults:
  - {kind: rolling_crash, share: 0.02, downtime: 10s}

gates:
  promises: [A1, A3, A4, W3]
  max_resident_mib: 256
