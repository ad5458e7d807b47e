# Format 3 has no cluster fixture

Open. **Found by** the [review of replaced tests](replaced-tests.md).

**Cause.** The fixture was postponed until the format is complete, and three compatibility tests were changed to leave out the current format.

**Test.** They report the missing file as an expected failure, and open it once it exists. They passed on a trial fixture.

**To fix it,** run `go test ./cmd/shiftkv -run TestClusterOfEachFormat -write-fixture`, and replace `getNewestFixtureFormat` with `storage.FormatVersion`.
