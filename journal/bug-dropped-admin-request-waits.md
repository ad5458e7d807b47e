# A dropped administrative request waited for its timeout

**Found by** a test of the commands behind a faulty proxy.

**Symptom.** A proxy accepts one request and never answers it, but answers all others. The command repeats it only after 25 s, so `status`, with its timeout of 10 s, fails.

**Cause.** A command sends another copy of a request only after a probe of its URL is lost. Here none is, so the request looks like a slow one.

**Fix.** A query gets one copy after half of its time limit, which is 5 s for `status` and 12.5 s for other commands. The first request continues. An action needs none, because its default timeout allows a second attempt.

Repeated copies were rejected, because they multiply the surveys during an outage, and [that has sustained one](bug-scrapes-sustain-outage.md).
A node could acknowledge each request with an informational response, but not every proxy forwards those.

**Cost.** A command whose survey is that slow causes two.

**Tests.** `TestQuerySurvivesAProxyThatDropsOneRequestAndNoProbe` and `TestSlowQueryGetsOneCopyAndKeepsItsFirstRequest`.
