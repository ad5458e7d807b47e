# An invalid run hid a collapse

**Found by** a review of the [release runs](runs-of-a136937.md) (KB104): every collapse of `overload` and `tls-connections` was reported as `invalid`.

**Cause.** A lagging generator withdrew all timing verdicts, but a collapse's retries can cause that lag.

**Fix.** If over 1% of a run's reads missed, its failed gates stay failed. The cost is that a run on an overloaded machine can now fail.

**Test.** `TestValidityOverridesOnlyTheTimingGates` in `internal/lab/report`.
