# Python's large transfers failed on slow links

**Found by** a review and independent tests: `python_hedges_starve_large_read`, and a write of 1 MiB at 1 Mbit/s.

**Cause.** Another transfer started each second, whatever the progress. The socket timeout of 5 s covered a whole upload, and then the time in which the kernel sent it.

**Fix.** Bodies move in pieces of 16 KiB, and `TCP_NOTSENT_LOWAT` makes an upload's progress visible. A transfer that will end before the deadline postpones the next attempt. Of two downloads, the slower is cancelled.
A proxy's buffer hides an upload's progress, so a sent body gets time by its size.

**Cost.** If a node accepts 1 MiB and stays silent, the next is asked after 4 s instead of 1 s. [A later fix](bug-python-waits-for-one-transfer.md) corrects two regressions of this one.

**Tests.** `TransferScheduleTest`, and `test_response_to_a_large_upload_may_outlast_the_socket_timeout`.
