# insider.yaml on slow machines. A third of the nodes lose 30% of their processor time in pauses of up to 200 ms, and
# their syncs take 100 ms longer.
nodes: 256
duration: 120s

keys:
  count: 100000
  mean_value_size: 1024

workload:
  reads_per_node: 36.72 # 9,400 reads/s at 256 nodes
  writes_per_node: 1.211 # 310 writes/s at 256 nodes
  zipf_exponent: 0.99

attacks:
  - mode: block
    target: hottest
    share: 0.1

faults:
  - kind: rolling_crash
    share: 0.02
    downtime: 10s
  - kind: slow_machine
    share: 0.334
    paused_share: 0.3
    max_pause: 200ms
    sync_delay: 100ms

gates:
  promises: [A1, A3, A4]
  max_resident_mib: 256
