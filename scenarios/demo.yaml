# The same attack twice, in about a minute on 2 cores. An insider blocks a majority of the group that served the
# most-read shard in a snapshot of the layout. That stops the shard on a frozen layout, and not on a moving one.
nodes: 40
duration: 10s
with_control: true

cluster:
  epoch: 8s
  shards: 4

schedule:
  baseline: 2s
  recovery: 2s

keys:
  count: 300

workload:
  reads_per_node: 4
  writes_per_node: 0.25

attacks:
  # 9 nodes: a cluster this small has groups of 17, which 10% cannot stop.
  - {mode: block, target: groups, share: 0.225}

gates:
  promises: [A1, A4]
  min_timely_read_share: 1
