# One key is polled before it exists. Then it takes 30% and then all of the reads, while 4 writers rewrite it.
nodes: 256
duration: 40s

cluster:
  # Shortened, so that every key has moved since the cutoff when the attack starts, which exercises A2.
  epoch: 30s
  relocation_period: 60s

schedule:
  wait_for_exposure: true
  rotation: 3m

keys:
  count: 20000

workload:
  reads_per_node: 36.72
  writes_per_node: 1.211
  hot_key:
    first_write: 10s
    writers: 4
    writes_per_writer: 5
    stages:
      - {start: 0s, duration: 25s, read_share: 0.3}
      - {start: 25s, duration: 15s, read_share: 1}

attacks:
  - {mode: block, target: hottest, share: 0.1}

faults:
  - {kind: rolling_crash, share: 0.02, downtime: 10s}

gates:
  promises: [A1, A2, A3, A4, A5, A7]
  max_resident_mib: 256
