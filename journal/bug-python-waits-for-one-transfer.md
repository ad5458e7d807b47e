# The Python client waited for one slow or lost transfer

**Found by** an independent test of [the previous fix](bug-python-large-transfers.md). The first two were its regressions, and were never released.

| Script | Symptom | Cause | Fix |
|---|---|---|---|
| `python_read_waits_for_slow_node` | 200 KB took 3.7 s if the first node was congested. | A download that would meet the timeout postponed every hedge. | Up to two comparisons, 0.5 s apart, unless the download is about to end. The slowest of 80 reads took 0.51 s. |
| `python_upload_outwaits_timeout` | One lost response left a write of 1 MiB through one URL unknown. | The attempt held the URL for 21 s. | After 5 s without progress, the URL gets another attempt, and the first continues. |
| `python_hedges_starve_medium_read` | Reads and writes of 64,000 bytes timed out on slow links. | Only bodies over 64 KiB had progress, or a timeout by size. | Downloads are tracked above 8 KiB, and every upload's timeout grows with its size. |

A shorter socket timeout would also free the URL, but would end an upload that is still in a proxy's buffer. Tracking medium uploads would let one slow node delay them.

**Cost.** The comparisons share a slow link of the caller: 1 MiB at 2.5 Mbit/s takes 3.8 s, of which the value needs 3.4 s. A read can miss 2 s if its first three nodes are all congested or blocked.

**Tests.** `TransferScheduleTest`, `test_only_url_gets_another_attempt_while_an_overdue_upload_continues` and `test_progress_of_a_medium_download_is_tracked`.

**What remains.** The comparisons make a read time out that alone needs over nine tenths of its timeout. An independent test, `python_comparisons_time_out_on_slow_link`, showed that with 200 KB at 360 kbit/s. The previous release fails there too.
`test_comparisons_keep_a_slow_download_within_its_timeout` is the expected failure. Starting no comparison near the deadline is untested, and would let one slow node delay such a read.
