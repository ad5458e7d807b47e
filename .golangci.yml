version: "2"

run:
  allow-parallel-runners: true

linters:
  default: standard
  enable:
    - bodyclose
    - durationcheck
    - errorlint
    - fatcontext
    - forbidigo
    - gocheckcompilerdirectives
    - makezero
    - nilnesserr
    - nolintlint
    - nosprintfhostport
    - reassign
    - sloglint
    - unconvert
    - wastedassign
  settings:
    errcheck:
      exclude-functions:
        - fmt.Fprint
        - fmt.Fprintf
        - fmt.Fprintln
    forbidigo:
      forbid:
        - pattern: \.(GetUnverifiedTimestamp|GetLocalTimestamp|GetWallTime)$
          msg: This may be one wrong clock. Use GetClusterTime, GetTimeBounds, GetRecordedTime or GetSlotTimestamp.
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    generated: strict
    rules:
      # These implement a clock, combine the clocks of a majority, or measure a duration.
      - linters: [forbidigo]
        path: _test\.go|internal/sim/|internal/protocol/(clustertime/|lease/|core/clock_peers|tstore/(group|leader|raft_messages)\.go)

formatters:
  enable:
    - gofmt
  exclusions:
    generated: strict

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
