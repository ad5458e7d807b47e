# The control of insider.yaml: the same attack, with rotation and relocation off and no crashes. It passes
# only if targeted reads fail with explicit errors while the other shards keep answering. Below about 128
# nodes, 10% cannot break a group, so the control fails.
nodes: 256
duration: 120s

cluster:
  frozen_layout: true

keys:
  count: 100000
  mean_value_size: 1024

workload:
  reads_per_node: 36.72
  writes_per_node: 1.211
  zipf_exponent: 0.99

attacks:
  - mode: block
    target: hottest
    share: 0.1

gates:
  promises: [A10]
