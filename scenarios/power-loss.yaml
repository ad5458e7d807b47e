# Write load for several machines whose power is cut from outside. It injects no fault itself. Cut the power
# from 90 s to 240 s after --start-time, and then run the same command again on each machine that was cut.
# The run ends 330 s after --start-time, and passes only if it recorded an outage and lost no write.
nodes: 64
duration: 180s

cluster:
  epoch: 10s
  relocation_period: 5m

schedule:
  startup: 25s
  preload: 25s
  snapshot: 10s
  rotation: 25s
  baseline: 5s
  recovery: 20s
  final_read: 40s

keys:
  count: 10000

workload:
  reads_per_node: 10
  writes_per_node: 8
  # With uniform keys, few writes are overwritten before a read could find them lost.
  zipf_exponent: 0
  sync_history: true

gates:
  promises: [S1, S2, S3]
