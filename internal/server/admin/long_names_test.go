package admin

import (
	"strings"
	"testing"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// A normalization that expands its input allocates.
func TestHolderMatcherNormalizesNoLongOrRepeatedName(t *testing.T) {
	longName, matchesHolder := strings.Repeat("\ufdfa", 65), newHolderMatcher("contractor")
	if count := testing.AllocsPerRun(100, func() {
		if IsSamePerson(longName, "contractor") || matchesHolder(wire.Token{Holder: "\ufdfa"}) {
			t.Error("another name matches contractor")
		}
	}); count != 0 {
		t.Errorf("the comparisons made %v allocations, expected 0", count)
	}
}

func TestEveryFormOfACharacterIsTheSamePerson(t *testing.T) {
	for character := range rune(0x30000) {
		name := string(character)
		for _, form := range []string{norm.NFKD.String(name), strings.Map(unicode.SimpleFold, norm.NFKC.String(name))} {
			if expected := foldName(name) == foldName(form); IsSamePerson(name, form) != expected {
				t.Fatalf("IsSamePerson(%+q, %+q) is not %t", name, form, expected)
			}
		}
	}
}
