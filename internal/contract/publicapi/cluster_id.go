package publicapi

import (
	"encoding/hex"
	"fmt"
	"strings"
)

// TokenPrefix lets secret scanners recognize a leaked token. The cluster's ID, "_" and the random part follow it.
const TokenPrefix = "skv_"

const clusterIDSize = 16

// ParseClusterID returns text in the form of ClusterIDHeader: 32 lower-case hexadecimal digits.
func ParseClusterID(text string) (string, error) {
	if id, err := hex.DecodeString(text); err != nil || len(id) != clusterIDSize {
		// The text is not quoted, because it may be a token.
		return "", fmt.Errorf("the cluster ID must have %d hexadecimal digits", 2*clusterIDSize)
	}
	return strings.ToLower(text), nil
}

// GetTokenClusterID returns the ID of the cluster that token was made for, or "" if it names none.
func GetTokenClusterID(token string) string {
	rest, hasPrefix := strings.CutPrefix(token, TokenPrefix)
	text, _, hasID := strings.Cut(rest, "_")
	if !hasPrefix || !hasID {
		return ""
	}
	id, _ := ParseClusterID(text)
	return id
}
