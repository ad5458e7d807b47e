# A part that is refused for an assumed start counts as complete

**Open. Found by** an independent test of divided imports.

**Symptom.** A part stops while reading, and a restore changes keys. Part 1 of a new import is refused, because it assumes the stopped part's start. With `--earlier-input other`, part 2 then succeeds and ends that import. Part 1 starts another, and overwrites the writes since part 2 started.

**Cause.** `recordClosedPart` counts the refusal as final, although `--earlier-input other` removes its reason.

**Options.** None has been tried. The refusal must count, or the stopped part would refuse every import until it expires. The shards could list such parts separately, and clear that list when a part ignores the assumed start. That needs a new stored field.

**Test.** `TestPartsShareTheirStartAfterARefusalForAnAssumedStart` is an expected failure.
