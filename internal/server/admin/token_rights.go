package admin

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/config"
)

// Every node stores every token, so these bound the prefixes of one.
const (
	maxPrefixCount     = 64
	maxTotalPrefixSize = 4096
)

func checkPrefixes(prefixes []string) error {
	totalSize := 0
	for _, prefix := range prefixes {
		if totalSize += len(prefix); len(prefix) > wire.MaxKeySize || !utf8.ValidString(prefix) {
			return fmt.Errorf("invalid prefix %.50q: expected at most %d bytes of UTF-8", prefix, wire.MaxKeySize)
		}
	}
	if len(prefixes) > 1 && slices.Contains(prefixes, "") {
		return errors.New("one of several prefixes is empty, so the token would cover every key")
	}
	if len(prefixes) > maxPrefixCount || totalSize > maxTotalPrefixSize {
		return fmt.Errorf("the token has %d prefixes of %d bytes in total, expected at most %d of %d bytes", len(prefixes), totalSize, maxPrefixCount, maxTotalPrefixSize)
	}
	return nil
}

// CheckPrefixSyntax refuses the value of a --prefix flag that looks like a pattern or a list, and so would select no key.
func CheckPrefixSyntax(prefix string, isLiteral bool) error {
	if !isLiteral && (strings.ContainsAny(prefix, "*,") || prefix != strings.TrimSpace(prefix)) {
		return fmt.Errorf("the prefix %.50q has a *, a comma or surrounding spaces, but is no pattern or list: "+
			"give each prefix by itself, or add --literal-prefix if the keys have those characters", prefix)
	}
	return nil
}

// GetEffectivePrefixes returns wire.Token.GetPrefixes of the token that specification creates. It ends a name with a
// separator, so that the token of example.org does not cover example.org.uk.
func GetEffectivePrefixes(specification adminapi.TokenSpecification) []string {
	prefixes := specification.ListPrefixes()
	for index, prefix := range prefixes {
		if last, _ := utf8.DecodeLastRuneInString(prefix); !specification.IsPrefixLiteral && unicode.In(last, unicode.L, unicode.M, unicode.N) {
			prefixes[index] += "/"
		}
	}
	var token wire.Token
	token.SetPrefixes(prefixes)
	return token.GetPrefixes()
}

// checkRights refuses a token that could do something that parent cannot.
func checkRights(token, parent wire.Token) error {
	switch {
	case token.Roles&^parent.Roles != 0:
		return fmt.Errorf("your token lacks the roles %v", config.FormatRoles(token.Roles&^parent.Roles))
	case !parent.CoversToken(&token):
		return fmt.Errorf("each prefix must start with one of your token, %q", parent.GetPrefixes())
	case parent.IsCreateOnly && token.Roles&wire.RoleWrite != 0 && !token.IsCreateOnly:
		return errors.New("it must be create-only, as your token is")
	case parent.ExpiresAt != 0 && (token.ExpiresAt == 0 || token.ExpiresAt > parent.ExpiresAt):
		return fmt.Errorf("it must expire no later than your token, at %s", parent.ExpiresAt.ToTime().Format(time.RFC3339))
	case parent.RateLimit != 0 && (token.RateLimit == 0 || token.RateLimit > parent.RateLimit):
		return fmt.Errorf("it needs a rate limit of at most that of your token, %d", parent.RateLimit)
	}
	return nil
}

// haveSameRights ignores the expiry, which depends on the time of the request.
func haveSameRights(first, second wire.Token) bool {
	return first.Roles == second.Roles && slices.Equal(first.GetPrefixes(), second.GetPrefixes()) &&
		first.IsCreateOnly == second.IsCreateOnly && first.RateLimit == second.RateLimit
}

// isUnrestricted reports whether token can create any other token, now and in the future.
func isUnrestricted(token wire.Token) bool {
	return token.ExpiresAt == 0 && haveSameRights(token, wire.Token{Roles: wire.AllRoles})
}
