# The nodes share 2 cores, and the harness measures their capacity. From a tenth of it, the reads rise to 0.8, 2 and
# 10 times the capacity. During the last burst, 10% of the nodes are blocked and 2% crash.
nodes: 64
duration: 65s

cluster:
  cores: 2
  epoch: 30s

schedule:
  startup: 30s
  preload: 90s
  snapshot: 10s
  rotation: 40s

keys:
  count: 5000

workload:
  capacity_share: 0.1
  reads_per_node: 16 # The first rate of the search for the capacity
  writes_per_node: 0.2
  bursts:
    - {start: 0s, duration: 10s, read_factor: 8}
    - {start: 20s, duration: 20s, read_factor: 20}
    - {start: 55s, duration: 10s, read_factor: 100}

attacks:
  - {mode: block, target: hottest, share: 0.1, start: 50s}

faults:
  - {kind: rolling_crash, share: 0.02, start: 50s, downtime: 10s}

gates:
  promises: [A7, A9]
  max_resident_mib: 256
