# A replacement without its zone stopped all writes

**Found by** an independent test of the tools: `replacement-without-zone-stops-writes`.

**Symptom.** One of five nodes in one named zone was replaced at its address, by an entry without `--zone`. Every write failed until the new node ran.

**Cause.** The empty name is a second zone, which each write needs. Such a replacement is active at once, and its checks used the old zone.

**Fix.** The server refuses a replacement whose zones would make writes depend on the replaced nodes, and names the old zones. The runbook says to keep the zone.

**Cost.** To create such a zone on purpose, the operator corrects the entry after the replacement.

**Test.** `TestReplacementCreatesNoZoneThatWritesNeed`.
