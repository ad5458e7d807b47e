# Safety under every process and disk fault, with constant rotation and relocation. Use --duration for a
# shorter run. The periods have no common factor, so the faults overlap in ever different ways.
nodes: 64
duration: 30m

cluster:
  epoch: 2s
  relocation_period: 60s

schedule:
  rotation: 30s
  recovery: 30s

keys:
  count: 10000

workload:
  reads_per_node: 20
  writes_per_node: 3
  delete_share: 0.1
  conditional_share: 0.25

faults:
  - {kind: rolling_crash, share: 0.02, downtime: 10s}
  - {kind: kill, share: 0.1, start: 3s, period: 17s, downtime: 2s}
  - {kind: pause, share: 0.07, start: 1s, period: 7s, downtime: 3s}
  - {kind: wipe, start: 5s, period: 19s, downtime: 1s}
  - {kind: old_disk, start: 12s, period: 23s, downtime: 200ms, backup_age: 1s}
  - {kind: old_disk, start: 30s, period: 41s, downtime: 1s, backup_age: 30s}
  - {kind: kill_all, start: 45s, period: 149s, downtime: 2s}
  - {kind: lose_write_replies, share: 0.1}

gates:
  promises: [S1, S2, S3, S4, S5]
  min_success_share: 0.8
