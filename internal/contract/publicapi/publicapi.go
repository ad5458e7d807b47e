// Package publicapi defines the paths, headers and documents of the public HTTP API. The server and the
// clients share it, so it imports none of the server's packages.
package publicapi

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/google/uuid"
)

// The paths of the public listener.
const (
	KeyValuePath  = "/v1/kv"
	ResolvePath   = "/v1/resolve"
	EndpointsPath = "/v1/endpoints"
	LivenessPath  = "/livez"
	ReadinessPath = "/readyz"
)

// The headers that RFC 9110 does not define.
const (
	// WriteIDHeader carries the write ID of a PUT or DELETE request.
	WriteIDHeader = "Idempotency-Key"
	// WriteIDCopyHeader overrides WriteIDHeader, which a proxy may remove or replace.
	WriteIDCopyHeader = "Shiftkv-Write-Id"
	// AllowRecreationHeader, with the value "true", lets a DELETE request remove a key that a create-only token covers.
	AllowRecreationHeader = "Shiftkv-Allow-Recreation"
	// AnnouncesWritesHeader, with the value "true", says that the end of a run implies no ordinary writes, because the client
	// announces those. Unlike a parameter, a node of format 7 ignores it.
	AnnouncesWritesHeader = "Shiftkv-Announces-Writes"
	// ProblemHeader repeats the type of a problem, because a response to HEAD has no body.
	ProblemHeader = "Shiftkv-Problem"
	// RequestIDHeader is repeated in the response, so a client can detect one that belongs to another request.
	RequestIDHeader = "Shiftkv-Request-Id"
	// ReceivedSizeHeader counts the received body bytes of the PUT whose request ID is the parameter "upload" of LivenessPath.
	ReceivedSizeHeader = "Shiftkv-Received-Size"
	// AttemptHeader marks a repeated read as a "hedge", which a node may decline, or as a "retry".
	AttemptHeader = "Shiftkv-Attempt"
	// OverloadHeader has the value ClusterOverload in the refusal of a read whose Retry-After applies to every node.
	OverloadHeader  = "Shiftkv-Overload"
	ClusterOverload = "cluster"
	// OverloadAlert is the TLS alert user_canceled, which replaces that header in the refusal of a handshake.
	OverloadAlert = 90
	// ClusterIDHeader names the cluster that a request is for, or that a response is from.
	ClusterIDHeader = "Shiftkv-Cluster-Id"
	// NodeIDHeader names the node that answers at ReadinessPath. A node and its replacement may share a public URL.
	NodeIDHeader = "Shiftkv-Node-Id"
	// SizeHeader is the length of a body, before any Content-Encoding. Unlike Content-Length, a proxy does not change it.
	SizeHeader = "Shiftkv-Size"
)

// The outcomes of a write, as they appear in JSON.
const (
	OutcomeSaved        = "saved"
	OutcomeFailed       = "failed"
	OutcomeUnknown      = "unknown"
	OutcomeNotAttempted = "not_attempted"
	OutcomeExpired      = "expired"
)

// JSONKey is a key in a JSON document. Exactly one field is set.
type JSONKey struct {
	Text   string `json:"key,omitempty"`
	Base64 []byte `json:"key_base64,omitempty"`
}

// NewJSONKey uses base64 only for a key that is not UTF-8.
func NewJSONKey(key string) JSONKey {
	if utf8.ValidString(key) {
		return JSONKey{Text: key}
	}
	return JSONKey{Base64: []byte(key)}
}

// ResolveRequest is the body of POST /v1/resolve.
type ResolveRequest struct {
	JSONKey
	WriteID string `json:"write_id"`
}

// WriteResponse is the body of a successful PUT, DELETE or POST /v1/resolve.
type WriteResponse struct {
	Outcome string `json:"outcome"`
	Version uint64 `json:"version,string,omitempty"`
	// WriteID is empty if the request had none.
	WriteID string `json:"write_id,omitempty"`
	// IsConflict reports that the precondition of a resolved write was false.
	IsConflict bool `json:"is_conflict,omitempty"`
}

// EndpointsResponse is the body of GET /v1/endpoints.
type EndpointsResponse struct {
	Endpoints []string `json:"endpoints"`
}

// AppendETag appends the entity tag of version to buffer.
func AppendETag(buffer []byte, version uint64) []byte {
	return append(strconv.AppendUint(append(buffer, '"'), version, 10), '"')
}

// ParseETag returns the version in a strong entity tag, or zero if AppendETag cannot have produced tag.
func ParseETag(tag []byte) uint64 {
	if len(tag) < 3 || tag[0] != '"' || tag[len(tag)-1] != '"' || tag[1] == '0' {
		return 0
	}
	version, err := strconv.ParseUint(string(tag[1:len(tag)-1]), 10, 64)
	if err != nil {
		return 0
	}
	return version
}

// ErrMalformedWriteID reports a write ID that is not a UUIDv7.
var ErrMalformedWriteID = errors.New("a write ID must be a UUIDv7 in the form xxxxxxxx-xxxx-7xxx-yxxx-xxxxxxxxxxxx")

// ParseWriteID accepts only the 36-character form of a UUIDv7 (RFC 9562).
func ParseWriteID(text string) (uuid.UUID, error) {
	id, err := uuid.Parse(text)
	if err != nil || len(text) != 36 || id.Version() != 7 || id.Variant() != uuid.RFC4122 {
		return uuid.Nil, ErrMalformedWriteID
	}
	return id, nil
}

// NewWriteID returns a UUIDv7 with the current time. uuid.NewV7 never lowers its time, so after the correction
// of a fast clock the nodes would refuse all of its IDs.
func NewWriteID() uuid.UUID { return NewWriteIDAt(time.Now()) }

// NewWriteIDAt returns a UUIDv7 with the time instant.
func NewWriteIDAt(instant time.Time) uuid.UUID {
	id := uuid.New()
	// RFC 9562, section 5.7: 48 bits of Unix milliseconds, 4 of the version and 12 random ones.
	binary.BigEndian.PutUint64(id[:], uint64(instant.UnixMilli())<<16|7<<12|binary.BigEndian.Uint64(id[:])&0xfff)
	return id
}

// ParseBaseURL parses the URL of a listener. The result's path has no trailing slash.
func ParseBaseURL(text string) (*url.URL, error) {
	base, err := url.Parse(text)
	if err != nil || (base.Scheme != "http" && base.Scheme != "https") || base.Hostname() == "" {
		return nil, fmt.Errorf("URL %q must have the form http://HOST:PORT or https://HOST:PORT", text)
	}
	if base.User != nil || base.RawQuery != "" || base.ForceQuery || base.Fragment != "" {
		return nil, fmt.Errorf("the URL of host %q must have no user, query or fragment", base.Host)
	}
	base.Path, base.RawPath = strings.TrimRight(base.Path, "/"), ""
	return base, nil
}

// CheckTokenTransport returns an error if a request to base would cross a network in plain text.
func CheckTokenTransport(base *url.URL) error {
	address, err := netip.ParseAddr(base.Hostname())
	if base.Scheme == "https" || base.Hostname() == "localhost" || (err == nil && address.IsLoopback()) {
		return nil
	}
	return fmt.Errorf("refusing to send a token to %q in plain text: use https, or allow plain-text tokens", base)
}
