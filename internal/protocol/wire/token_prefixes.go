package wire

import (
	"slices"
	"strings"
)

// GetPrefixes returns the prefixes of the keys that the token covers, in ascending order. None starts with another.
// A token that covers every key has only the empty prefix.
func (token *Token) GetPrefixes() []string {
	return append([]string{token.Prefix}, token.FurtherPrefixes.GetPrefixes()...)
}

// SetPrefixes limits the token to the keys that start with any of prefixes, which must not be an empty slice.
func (token *Token) SetPrefixes(prefixes []string) {
	var disjoint []string
	for _, prefix := range slices.Sorted(slices.Values(prefixes)) {
		if len(disjoint) == 0 || !strings.HasPrefix(prefix, disjoint[len(disjoint)-1]) {
			disjoint = append(disjoint, prefix)
		}
	}
	token.Prefix, token.FurtherPrefixes = disjoint[0], NewPrefixList(disjoint[1:])
}

// CoversKey reports whether key starts with one of the token's prefixes.
func (token *Token) CoversKey(key string) bool {
	return strings.HasPrefix(key, token.Prefix) || HasAnyPrefix(key, token.FurtherPrefixes.GetPrefixes())
}

// CoversToken reports whether the token covers each prefix of other.
func (token *Token) CoversToken(other *Token) bool {
	return token.CoversKey(other.Prefix) && !slices.ContainsFunc(other.FurtherPrefixes.GetPrefixes(), func(prefix string) bool { return !token.CoversKey(prefix) })
}

// IntersectPrefix returns, in the form of GetPrefixes, the keys that start with prefix and that the token covers.
// The result is empty if there is no such key.
func (token *Token) IntersectPrefix(prefix string) []string {
	if token.CoversKey(prefix) {
		return []string{prefix}
	}
	return slices.DeleteFunc(token.GetPrefixes(), func(own string) bool { return !strings.HasPrefix(own, prefix) })
}

// HasAnyPrefix reports whether key starts with one of prefixes.
func HasAnyPrefix(key string, prefixes []string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}
