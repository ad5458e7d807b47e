# censorship.yaml before relocation has moved the newsroom's keys. The reads of the keys whose copies are all
# blocked fail with explicit errors, and the report counts them as misses while exposed.
nodes: 256
duration: 40s

cluster:
  epoch: 30s

keys:
  # With fewer keys, flushes soon move the newsroom's pages.
  count: 100000

workload:
  reads_per_node: 36.72
  writes_per_node: 1.211

attacks:
  - {mode: block, target: prefixes, prefixes: [newsroom-00000150/], share: 0.1}

faults:
  - {kind: rolling_crash, share: 0.02, downtime: 10s}

gates:
  promises: [A1, A3, A4, A5, A7]
  max_resident_mib: 256
