package wire

import "slices"

//msgp:vartuple VersionSet Condition

// MaxConditionVersions limits the length of VersionSet.Versions.
const MaxConditionVersions = 16

// VersionSet is the value of an If-Match or If-None-Match header.
type VersionSet struct {
	// IsPresent is false when the request has no such header.
	IsPresent bool
	// IsWildcard matches every version of a key that exists.
	IsWildcard bool
	Versions   []Version
}

// Contains reports whether the set matches current, which is zero for an absent key.
func (set VersionSet) Contains(current Version) bool {
	return current != 0 && (set.IsWildcard || slices.Contains(set.Versions, current))
}

// Condition is the precondition of a write (RFC 9110, section 13.1). The zero value always holds.
type Condition struct {
	IfMatch     VersionSet
	IfNoneMatch VersionSet
}

// IsUnconditional reports whether the condition holds for any state of the key.
func (c Condition) IsUnconditional() bool { return !c.IfMatch.IsPresent && !c.IfNoneMatch.IsPresent }

// Accepts reports whether the condition holds for current, which is zero for an absent key.
func (c Condition) Accepts(current Version) bool {
	return (!c.IfMatch.IsPresent || c.IfMatch.Contains(current)) && !c.IfNoneMatch.Contains(current)
}
