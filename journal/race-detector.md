# The race detector in CI

**Problem.** CI ran no race detector. It took 16 minutes on 32 cores, and must stay under 20.

**First run.** On 4 shared cores, all packages but the protocol, the simulator and the integration tests took 38 CPU-minutes. It reported two races: [the record of an undo](bug-undo-record-loses-hashes.md),
and `TestWatchTraces`, which wrote to a response from outside its handler. Four tests of the harness failed with no report, and the one that was read had exceeded a deadline.
The integration tests read a process's output while it was being written. They took 32 CPU-minutes, and none of their node processes reported a race.

Five nodes that were built with `-race` then ran the recorded history for 150 s, with 22 faults, and reported none either. That record's only violations were 140 `overloaded` responses without a fault, on four saturated cores.

| Option | Verdict |
|---|---|
| `go test -race` as an ordinary step | Every deadline in a test would have to hold at a tenth of the speed. |
| Run it beside the JavaScript tests, which leave the cores idle | Those use real time, so the load could fail them. |
| **Fail only for a report, and run beside the linter and the simulations of the next format** | Chosen: `scripts/check-races`. No step beside it depends on timing, and the ordinary run judges every assertion. |

`GORACE=log_path` also collects the reports of the integration tests' node processes, whose output a passing test discards. The step has a low priority and a timeout of 200 s, and says so if that ended any test.
The first run on 32 cores took until about its first timeout of 270 s, of which the steps beside it took 137 s. It reported a race within a fake of the archive's tests, which the earlier run had missed.
A `synctest` test that orders its steps by sleeping has such races, and they show only in some runs. So a report whose accesses are all in test files is printed, and fails nothing.
In the second run, which shared the machine, the timeout ended the integration tests, and the archive's tests crashed. Its parallel `synctest` bubbles gave a segmentation fault within the detector in 1 of 5 further runs, so those two tests are skipped there.
That timeout added 146 s to CI, so it is now 200 s. The integration tests that have not run by then go unchecked, and `RACE_TIMEOUT_SECONDS` gives them longer.
With the undo's race restored, the script exits with 1.
