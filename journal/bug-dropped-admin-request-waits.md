# A dropped administrative request waits for its timeout (open)

**Found by** a test of the commands behind a faulty proxy.

**Symptom.** A proxy accepts one request and never answers it, but answers all others. The command repeats it only after 25 s, so `status`, with its timeout of 10 s, fails.

**Cause.** A command sends another copy of a request only after a probe of its URL is lost. Here none is, so the request looks like a slow one.

**Options.** Neither was built. A copy after a fixed delay would multiply the surveys during an outage, when they are slowest, and [that has sustained one](bug-scrapes-sustain-outage.md).
A node could acknowledge each request with an informational response, but not every proxy forwards those.

**Test.** The expected failure `TestQuerySurvivesAProxyThatDropsOneRequestAndNoProbe`.
