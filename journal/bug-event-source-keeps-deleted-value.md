# An EventSource kept a deleted value

**Found by** a check of other projects' bug reports: `event_source_keeps_deleted_value`.

**Cause.** The browser repeats its first query. `if_none_match=0` matched again after a creation and a deletion, so the node sent only `current`.

**Fix.** A stream sends an absence even if the query names it. No other version can recur. A valid `resume` still saves the read, because it shows that the key never changed.
An event `id` with `Last-Event-ID` would help only browsers, and only through proxies that keep the header.

**Cost.** About 90 bytes for each absent key of a new stream.

**Test.** `TestKnownAbsenceIsSentAgain`. The simulator's checker now allows a repeated absence as a stream's first change of a key, and nowhere else.
