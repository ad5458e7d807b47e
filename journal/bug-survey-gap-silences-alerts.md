# A periodic gap in the survey gauges kept alerts pending

Fixed. Found by an independent test of the operator's tools: `survey-gap-silences-alerts`.

**Symptom.** With 19 nodes, `shiftkv_unavailable_shards` was absent once in every 105 s, so its alert never fired.

**Cause.** Each node drew its turn once, and all whose draw was in the past shared the first scrape's. That left the last minute of the cycle without a survey.

**Fix.** A node's turn follows from its rank in the roster and the cluster time.

**Cost.** None.

**Test.** `TestSomeNodeAlwaysExportsASurvey`.
