package wire

import (
	"fmt"
	"strings"
	"testing"
)

func TestImportScopeIsShortAndCoversItsToken(t *testing.T) {
	var manyPrefixes []string
	for index := range 200 {
		manyPrefixes = append(manyPrefixes, fmt.Sprintf("%c/", index))
	}
	for _, prefixes := range [][]string{{""}, {"a/", "b/"}, {strings.Repeat("a", 1000)}, manyPrefixes} {
		var token Token
		token.SetPrefixes(prefixes)
		scope := token.GetImportScope()
		for _, prefix := range prefixes {
			if scope == "" || len(scope) > maxImportScopeSize || !HasAnyPrefix(prefix, scope.GetPrefixes()) {
				t.Errorf("got the scope %q, expected at most %d bytes that cover %q", scope, maxImportScopeSize, prefix)
			}
		}
	}
}
