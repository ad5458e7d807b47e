# A slow node reported its peer TCP as blocked

**Found by** an independent review of the tests: `TestLostShardIsRestoredAlone` failed 1 of 8 runs on an overloaded machine, because `status --check` gave that warning.

**Cause.** One answered datagram and no answered stream within 1 s counted as a block, even if the datagram itself had taken most of that second.

**Fix.** The stream must have had five of the datagrams' mean round trips. A first change repeated the test's check instead, and was reverted.

**Cost.** Above a round trip of about 160 ms, the check cannot detect a block.

**Test.** `TestSlowNodeDoesNotReportBlockedStreams`. The overloaded runs were not repeated.
