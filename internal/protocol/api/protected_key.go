package api

// ProtectedKeyError is the ErrForbidden of a deletion without WriteRequest.AllowsRecreation. A shard does not
// remember deleted keys, so the create-only token with TokenID could store any value under the key afterwards.
type ProtectedKeyError struct{ TokenID string }

func (e *ProtectedKeyError) Error() string {
	return "the create-only token " + e.TokenID + " could create the key again after its deletion"
}

func (*ProtectedKeyError) Unwrap() error { return ErrForbidden }
