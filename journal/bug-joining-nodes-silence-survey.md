# Added nodes that had not started left gaps in the survey gauges

Fixed. Found by an independent test of the node commands: `joining-nodes-silence-survey`.

**Symptom.** With 3 running nodes and 61 unstarted ones, no node exported `shiftkv_unavailable_shards` for a minute, which restarts the `for` of its alert.

**Cause.** [The turns](bug-survey-gap-silences-alerts.md) were divided among all nodes of the roster.

**Fix.** The active nodes divide a cycle of their own. Joining and draining nodes keep their turn in the cycle of all nodes.

**Cost.** Up to twice the surveys while nodes join or drain.

**Test.** `TestUnstartedNodesLeaveNoGapInTheSurveys`.
