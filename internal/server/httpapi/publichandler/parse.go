package publichandler

import (
	"bytes"
	"encoding/json"
	"net/url"
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
)

// parseKey returns the key of /v1/kv/{key} or /v1/kv?key=. pathSuffix is what follows "/v1/kv". A raw "+" is
// literal in a path, and a space in a query, as every form encoder expects.
func parseKey(pathSuffix, query []byte) (string, *publicapi.Problem) {
	var encoded []byte
	unescape := url.PathUnescape
	switch {
	case len(pathSuffix) == 0:
		// Ignoring the rest of "?key=a&b" or of "/a?b" would silently address the key "a".
		value, hasKey := bytes.CutPrefix(query, []byte("key="))
		if !hasKey || bytes.IndexByte(value, '&') >= 0 {
			return "", publicapi.ErrInvalidKey.WithDetail(`the query must have the single parameter "key"; encode "&" in a key as %%26`)
		}
		encoded, unescape = value, url.QueryUnescape
	case query != nil:
		return "", publicapi.ErrInvalidKey.WithDetail(`a key in the path takes no query; encode "?" in a key as %%3F`)
	default:
		encoded = pathSuffix[1:]
	}
	key, err := unescape(string(encoded))
	if err != nil {
		return "", publicapi.ErrInvalidKey.WithDetail(`the key has an invalid percent-encoding; encode "%%" in a key as %%25`)
	}
	return key, checkKeySize(key)
}

func checkKeySize(key string) *publicapi.Problem {
	if len(key) == 0 || len(key) > wire.MaxKeySize {
		return publicapi.ErrInvalidKey.WithDetail("the key has %d bytes, and must have 1 to %d", len(key), wire.MaxKeySize)
	}
	return nil
}

// parseCondition reads If-Match, which compares strongly, and If-None-Match, which compares weakly.
func parseCondition(headers listener.HeaderReader) (condition wire.Condition, problem *publicapi.Problem) {
	if value, isPresent := headers.GetHeader("If-Match"); isPresent {
		if condition.IfMatch, problem = parseVersionSet("If-Match", value, false); problem != nil {
			return wire.Condition{}, problem
		}
	}
	if value, isPresent := headers.GetHeader("If-None-Match"); isPresent {
		if condition.IfNoneMatch, problem = parseVersionSet("If-None-Match", value, true); problem != nil {
			return wire.Condition{}, problem
		}
	}
	return condition, nil
}

// parseVersionSet parses "*" or a list of entity tags (RFC 9110, section 8.8.3). A valid tag that is not a
// version matches nothing. The result is sorted, so equal sets make equal requests.
func parseVersionSet(name string, value []byte, isWeakComparison bool) (wire.VersionSet, *publicapi.Problem) {
	set := wire.VersionSet{IsPresent: true}
	if string(bytes.Trim(value, " \t")) == "*" {
		set.IsWildcard = true
		return set, nil
	}
	rest := bytes.TrimLeft(value, ", \t")
	for tagCount := 1; tagCount <= wire.MaxConditionVersions; tagCount++ {
		tag, isWeak := bytes.CutPrefix(rest, []byte("W/"))
		if len(tag) < 2 || tag[0] != '"' {
			break
		}
		length := bytes.IndexByte(tag[1:], '"') + 2
		if rest = bytes.TrimLeft(tag[length:], " \t"); length < 2 || (len(rest) > 0 && rest[0] != ',') {
			break
		}
		if version := publicapi.ParseETag(tag[:length]); version != 0 && (isWeakComparison || !isWeak) {
			set.Versions = append(set.Versions, wire.Version(version))
		}
		if rest = bytes.TrimLeft(rest, ", \t"); len(rest) == 0 {
			slices.Sort(set.Versions)
			return set, nil
		}
	}
	return wire.VersionSet{}, publicapi.ErrInvalidCondition.WithDetail(
		`%s must be * or 1 to %d entity tags in double quotes, such as "42"`, name, wire.MaxConditionVersions)
}

// parseResolveBody rejects invalid UTF-8 and unpaired surrogates, which encoding/json would replace, so naming
// another key.
func parseResolveBody(body []byte) (string, wire.WriteID, *publicapi.Problem) {
	var document publicapi.ResolveRequest
	if !jsontext.Value(body).IsValid() || json.Unmarshal(body, &document) != nil || (document.Text != "" && len(document.Base64) > 0) {
		return "", wire.WriteID{}, publicapi.ErrMalformedRequest.WithDetail(
			`the body must be a JSON object in UTF-8, with the string "write_id" and either "key" or "key_base64"`)
	}
	key := document.GetKey()
	if problem := checkKeySize(key); problem != nil {
		return "", wire.WriteID{}, problem
	}
	id, problem := parseWriteID(document.WriteID)
	return key, id, problem
}
