# Writes are slow for seconds after one of two zones returns

**Open. Found by** cutting two equal zones of 30 real nodes apart for 10 s. For about 8 s after the return, writes took 3 to 8 s, and 35 of 193 missed 5 s. Reads resumed within 2 s.

**Cause.** Not traced. The nodes refused writes as congested, so the windows that timeouts reduce for 4 s probably meet the writes that have accumulated.

**Test.** `TestWritesResumeSoonAfterTheReturnOfOneOfTwoZones` is expected to fail.
