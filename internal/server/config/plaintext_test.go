package config

import (
	"strings"
	"testing"
)

func TestPlainHTTPNeedsLoopbackOrPermission(t *testing.T) {
	const loopback = "127.0.0.1:1"
	tlsFiles := TLSFiles{CertificateFile: "certificate.pem", KeyFile: "key.pem"}
	for address, isLoopback := range map[string]bool{
		"127.0.0.1:7000": true, "127.8.9.10:7000": true, "[::1]:7000": true, "[::ffff:127.0.0.1]:7000": true, "localhost:7000": true,
		":7000": false, "0.0.0.0:7000": false, "[::]:7000": false, "192.0.2.1:7000": false, "[2001:db8::1]:7000": false, "[fe80::1%lo]:7000": false,
	} {
		// The TLS of one listener does not cover the other.
		for setting, node := range map[string]Node{
			"public_listen": {PublicListen: address, AdminListen: loopback, AdminTLS: tlsFiles},
			"admin_listen":  {PublicListen: loopback, PublicTLS: tlsFiles, AdminListen: address},
		} {
			if err := node.CheckPlaintextListeners(); (err == nil) != isLoopback || err != nil && !strings.HasPrefix(err.Error(), setting) {
				t.Errorf("%s %s: got %v, expected isLoopback = %t", setting, address, err, isLoopback)
			}
			permitted, encrypted := node, node
			permitted.AllowPlaintextTokens, encrypted.PublicTLS, encrypted.AdminTLS = true, tlsFiles, tlsFiles
			if permittedErr, encryptedErr := permitted.CheckPlaintextListeners(), encrypted.CheckPlaintextListeners(); permittedErr != nil || encryptedErr != nil {
				t.Errorf("%s %s: got %v with allow_plaintext_tokens, and %v with TLS", setting, address, permittedErr, encryptedErr)
			}
		}
	}
}
