# As followers.yaml, but half of the followers lose their connections at once, in the middle of the attack.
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
  reconnections: [{start: 30s, share: 0.5}]

attacks:
  - {mode: block, target: hottest, share: 0.1}

faults:
  - {kind: rolling_crash, share: 0.02, downtime: 10s}

gates:
  promises: [A1, A3, A4, W3]
  max_resident_mib: 256
