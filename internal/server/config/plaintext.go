package config

import (
	"errors"
	"fmt"
	"net"
)

// CheckPlaintextListeners returns an error for each HTTP listener that the network could reach without TLS, unless
// AllowPlaintextTokens permits that. The network could otherwise alter reads, and read tokens before the node refuses them.
func (node Node) CheckPlaintextListeners() error {
	if node.AllowPlaintextTokens {
		return nil
	}
	return errors.Join(checkPlaintextListener("public", node.PublicListen, node.PublicTLS), checkPlaintextListener("admin", node.AdminListen, node.AdminTLS))
}

// checkPlaintextListener checks the settings whose names start with prefix.
func checkPlaintextListener(prefix, address string, tlsFiles TLSFiles) error {
	if tlsFiles != (TLSFiles{}) {
		return nil
	}
	// This selects the IP address that net.Listen binds, so "localhost" passes only if it resolves to loopback. A wildcard never does.
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return fmt.Errorf("%s_listen: %w", prefix, err)
	}
	if !resolved.IP.IsLoopback() {
		return fmt.Errorf(`%[1]s_listen %[2]q would serve plain HTTP outside loopback: set %[1]s_tls, or listen on "127.0.0.1:%[3]d". `+
			`Behind a proxy that terminates TLS, or on a test network, set "allow_plaintext_tokens: true"`, prefix, address, resolved.Port)
	}
	return nil
}
