package admin

import (
	"slices"
	"strings"
	"testing"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// A normalization that expands its input allocates.
func TestHolderMatcherNormalizesNoLongOrRepeatedName(t *testing.T) {
	longName, matchesHolder := strings.Repeat("\ufdfa", 65), newHolderMatcher([]string{"contractor"}, true)
	if count := testing.AllocsPerRun(100, func() {
		if IsSamePerson(longName, "contractor") || matchesHolder(wire.Token{Holder: "\ufdfa"}) {
			t.Error("another name matches contractor")
		}
	}); count != 0 {
		t.Errorf("the comparisons made %v allocations, expected 0", count)
	}
}

func TestReviewNormalizesARepeatedIssuerOnce(t *testing.T) {
	const tokenCount, issuerCount = 100, 30
	countAllocations := func(character string) float64 {
		tokens, name := make([]wire.Token, tokenCount), strings.Repeat(character, 65)
		for index := range tokens {
			tokens[index] = wire.Token{Hash: wire.Digest{9, byte(index)}, Holder: name + "a", Issuer: "root" + strings.Repeat(issuerSeparator+name, issuerCount)}
		}
		return testing.AllocsPerRun(1, func() { reviewTokens(api.Catalog{Tokens: slices.Values(tokens)}, rootToken, adminapi.ReviewRequest{}) })
	}
	if addedCount := countAllocations("\ufdfa") - countAllocations("x"); addedCount >= tokenCount*issuerCount {
		t.Errorf("the normalizations made %v allocations, expected fewer than one for each of %d issuers", addedCount, tokenCount*issuerCount)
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
