# A Python client with plain URLs stayed slow after a move

Fixed, and never released. Found by an independent test of successors: `python_plain_urls_stay_slow_after_move`.

**Symptom.** After a move from 16 nodes to 3 at other addresses, the median read took 603 ms, and a write of 200 KB took 4 s.

**Cause.** The client keeps its plain URLs, and each call drew its first node from those too. A 421 did not shorten the interval to the next attempt.

**Fix.** A call starts with the successor's own URLs, and then alternates. At most once a second, a small request starts with a plain URL, to find out whether that leads to the successor. If it fails, the next attempt starts at once.
The script then measured medians of 20 ms and 40 ms.

**Cost.** One more request a second, which waits 150 ms if its address is silent.

**Test.** `test_retired_plain_urls_delay_no_call`.
