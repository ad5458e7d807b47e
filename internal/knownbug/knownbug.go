// Package knownbug marks the tests of open bugs, which README.md and docs/known-issues.md list.
package knownbug

import "testing"

// ExpectFailure marks t as the expected-failure test of bugName, the name of its file in journal/ without ".md".
// violation is the result of the test's check of the promise. If it is nil, the bug did not show, and t fails.
// An error in the setup of the test must fail t directly.
func ExpectFailure(t testing.TB, bugName string, violation error) {
	t.Helper()
	if violation == nil {
		t.Errorf("%s did not show: if it is fixed, assert the promise directly and delete its known issue", bugName)
		return
	}
	t.Logf("expected failure of %s: %v", bugName, violation)
}
