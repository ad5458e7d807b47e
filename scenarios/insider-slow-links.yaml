# A block on oversubscribed virtual machines. Every 4 nodes share a link that their normal load half fills, and that
# stalls for 14% of the time. The clients share another. Retries and hedges must not fill the rest.
nodes: 64
duration: 40s

cluster:
  epoch: 30s

network:
  links: {nodes: 4, packets_per_node: 1900, client_packets_per_node: 450, max_delay: 300ms, paused_share: 0.14, max_pause: 60ms}

keys:
  count: 200000
  pregenerate: true
  snapshot_count: 5000
  sweep_count: 2000

workload:
  reads_per_node: 36.62
  writes_per_node: 1.221
  ramp_up: 20s

attacks:
  - {mode: block, target: hottest, share: 0.1}

faults:
  - {kind: rolling_crash, share: 0.02, downtime: 10s}

gates:
  promises: [A1, A4, A7]
