package config

import (
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// ParsePeerAddress returns the canonical form of the IP address and port at which peers reach a node.
func ParsePeerAddress(text string) (string, error) {
	parsed, err := netip.ParseAddrPort(text)
	if err != nil || parsed.Port() == 0 {
		return "", errors.New("expected an IP address (not a host name) and a port from 1 to 65535, such as 192.0.2.1:7001 or [2001:db8::1]:7001")
	}
	address := parsed.Addr().Unmap()
	if address.IsUnspecified() || address.IsMulticast() {
		return "", errors.New("expected the unicast IP address at which peers reach the node")
	}
	return netip.AddrPortFrom(address, parsed.Port()).String(), nil
}

// ParseListenAddress checks the address of a listener. An empty host means every interface.
func ParseListenAddress(text string) (string, error) {
	host, portText, splitErr := net.SplitHostPort(text)
	port, portErr := strconv.ParseUint(portText, 10, 16)
	_, hostErr := netip.ParseAddr(host)
	if splitErr != nil || portErr != nil || port == 0 || (hostErr != nil && host != "" && host != "localhost") {
		return "", errors.New("expected an optional IP address and a port from 1 to 65535, such as 127.0.0.1:7000 or :7000")
	}
	return text, nil
}

// DoListenersOverlap reports whether two listen addresses cannot both be bound. An invalid address overlaps nothing.
func DoListenersOverlap(first, second string) bool {
	firstHost, firstPort, firstErr := net.SplitHostPort(first)
	secondHost, secondPort, secondErr := net.SplitHostPort(second)
	return firstErr == nil && secondErr == nil && firstPort == secondPort &&
		(firstHost == secondHost || IsWildcardHost(firstHost) || IsWildcardHost(secondHost))
}

// IsWildcardHost reports whether the host of a listen address means every interface.
func IsWildcardHost(host string) bool {
	address, _ := netip.ParseAddr(host)
	return host == "" || address.IsUnspecified()
}

// ParsePublicURL checks the base URL of a node's listener for clients, and removes trailing slashes.
func ParsePublicURL(text string) (string, error) {
	parsed, err := url.Parse(text)
	if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Hostname() == "" ||
		parsed.User != nil || strings.ContainsAny(text, "?#") {
		return "", errors.New("expected an http or https URL without user, query or fragment, such as https://kv1.example.org:7000")
	}
	if port, err := strconv.ParseUint(parsed.Port(), 10, 16); parsed.Port() != "" && (err != nil || port == 0) {
		return "", errors.New("expected a port from 1 to 65535")
	}
	return strings.TrimRight(parsed.String(), "/"), nil
}

// ParsePublicKey decodes a node's public key from hexadecimal.
func ParsePublicKey(text string) (wire.PublicKey, error) {
	var key wire.PublicKey
	err := decodeHex(key[:], text)
	if err == nil && key == (wire.PublicKey{}) {
		err = errors.New(`expected the key that "shiftkv node init" printed`)
	}
	return key, err
}

// FormatPublicKey is the inverse of ParsePublicKey.
func FormatPublicKey(key wire.PublicKey) string { return hex.EncodeToString(key[:]) }

// ParseDigest decodes a SHA-256 hash from hexadecimal.
func ParseDigest(text string) (wire.Digest, error) {
	var digest wire.Digest
	err := decodeHex(digest[:], text)
	return digest, err
}

func parseClusterID(text string) (wire.ClusterID, error) {
	var id wire.ClusterID
	err := decodeHex(id[:], text)
	return id, err
}

func decodeHex(destination []byte, text string) error {
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != len(destination) {
		return fmt.Errorf("expected %d hexadecimal digits", hex.EncodedLen(len(destination)))
	}
	copy(destination, decoded)
	return nil
}

func parseText(text string) (string, error) {
	if strings.TrimSpace(text) == "" {
		return "", errors.New("expected a value that is not empty")
	}
	return text, nil
}

func parseBoolean(text string) (bool, error) {
	value, err := strconv.ParseBool(text)
	if err != nil {
		return false, errors.New("expected true or false")
	}
	return value, nil
}

func parseLogLevel(text string) (slog.Level, error) {
	var level slog.Level
	if err := level.UnmarshalText([]byte(text)); err != nil {
		return 0, errors.New("expected debug, info, warn or error")
	}
	return level, nil
}

func parseLogFormat(text string) (isJSON bool, _ error) {
	if text != "text" && text != "json" {
		return false, errors.New("expected text or json")
	}
	return text == "json", nil
}

// ParseTimestamp decodes an RFC 3339 time.
func ParseTimestamp(text string) (wire.Timestamp, error) {
	instant, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return 0, errors.New("expected an RFC 3339 time, such as 2026-01-31T12:00:00Z")
	}
	return wire.NewTimestamp(instant), nil
}

func formatTimestamp(timestamp wire.Timestamp) string {
	return timestamp.ToTime().Format(time.RFC3339Nano)
}

func newIntegerParser(minimum, maximum int) func(string) (int, error) {
	return func(text string) (int, error) {
		value, err := strconv.Atoi(text)
		if err != nil || value < minimum || value > maximum {
			return 0, fmt.Errorf("expected an integer from %d to %d", minimum, maximum)
		}
		return value, nil
	}
}

func newDurationParser(minimum time.Duration) func(string) (time.Duration, error) {
	return func(text string) (time.Duration, error) {
		duration, err := time.ParseDuration(text)
		if err != nil || duration < minimum {
			return 0, fmt.Errorf("expected a duration of at least %v, such as 60s or 24h", minimum)
		}
		return duration, nil
	}
}
