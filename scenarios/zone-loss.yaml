# Each of three distant zones is cut off in turn, 15 s after the previous one has returned, while 2% of the nodes crash
# and restart in the others. The clients elsewhere must miss no read, and their writes must resume within 5 s.
nodes: 256
duration: 125s

zones:
  - {name: east, round_trips: [0s, 30ms, 80ms]}
  - {name: west, round_trips: [30ms, 0s, 150ms]}
  - {name: europe, round_trips: [80ms, 150ms, 0s]}

keys:
  count: 20000

workload:
  reads_per_node: 36.72
  writes_per_node: 1.211

faults:
  - {kind: isolate_zone, zone: east, start: 5s, downtime: 30s}
  - {kind: isolate_zone, zone: europe, start: 50s, downtime: 30s}
  - {kind: isolate_zone, zone: west, start: 95s, downtime: 30s}
  - {kind: rolling_crash, share: 0.02, downtime: 10s}

gates:
  promises: [A1, A4]
  min_timely_read_share: 1
  max_write_stall: 5s
  health_check: true
  max_resident_mib: 256
