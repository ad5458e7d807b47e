package auth

import (
	"errors"
	"strings"
	"testing"
)

func TestNewSecretIsUniqueAndParses(t *testing.T) {
	secret := NewSecret("")
	if secret == NewSecret("") || len(secret) < 30 {
		t.Fatalf("secret %q is repeated or short", secret)
	}
	for _, scheme := range []string{"Bearer ", "bearer ", "BEARER   "} {
		if hash, err := ParseBearer([]byte(scheme + secret)); err != nil || hash != HashSecret(secret) {
			t.Errorf("scheme %q: wrong hash, or error %v", scheme, err)
		}
	}
}

func TestParseBearerRejectsOtherForms(t *testing.T) {
	for _, header := range []string{"", "Bearer", "Bearer ", "Basic abc", "abc", "Bearer a, Bearer b", "Bearer a\x00", "Bearer é"} {
		if _, err := ParseBearer([]byte(header)); !errors.Is(err, ErrMalformedAuthorization) {
			t.Errorf("header %q: got error %v", header, err)
		}
	}
}

func FuzzParseBearer(f *testing.F) {
	f.Add("Bearer skv_ABC")
	f.Fuzz(func(t *testing.T, header string) {
		hash, err := ParseBearer([]byte(header))
		if fields := strings.Fields(header); err == nil && (len(fields) != 2 || hash != HashSecret(fields[1])) {
			t.Errorf("header %q was accepted with the wrong hash", header)
		}
	})
}
