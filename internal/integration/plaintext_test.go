package integration

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/server/storage"
)

func TestServeRefusesPlainHTTPOutsideLoopback(t *testing.T) {
	t.Parallel()
	c := createCluster(t, 1)
	writeConfiguration := func(publicHost, adminHost, settings string) {
		c.writeFile("node-0/config.yaml", fmt.Sprintf("public_listen: '%s:%d'\nadmin_listen: '%s:%d'\n%s", publicHost, c.basePort, adminHost, c.basePort+2, settings))
	}
	writeCertificate(t, c.getPath("tls.pem"), time.Now().Add(time.Hour))
	publicTLS := "public_tls: {certificate_file: ../tls.pem, key_file: ../tls.pem}\n"
	identity := c.readFile(c.getNodePath(0, "data/IDENTITY"))
	for _, test := range []struct{ publicHost, adminHost, settings, expected string }{
		{"", "127.0.0.1", "", "set public_tls"},
		{"[::]", "localhost", "", "set public_tls"},
		{"", "0.0.0.0", publicTLS, "set admin_tls"},
	} {
		writeConfiguration(test.publicHost, test.adminHost, test.settings)
		c.startNode(0)
		c.nodes[0].requireExit(t, storage.ExitCodePermanent, test.expected)
	}
	if c.readFile(c.getNodePath(0, "data/IDENTITY")) != identity {
		t.Error("a refused start has opened the data directory")
	}

	for _, test := range []struct{ host, settings string }{{"localhost", ""}, {"", "allow_plaintext_tokens: true\n"}} {
		writeConfiguration(test.host, test.host, test.settings)
		c.startNode(0)
		c.waitUntilReady(0)
		requirePut(t, c.getURL(0), c.token, "key", test.host)
		c.nodes[0].stop(t)
	}
}

func TestNodeInitSaysWhenItsConfigurationNeedsTLS(t *testing.T) {
	t.Parallel()
	for _, isAllowed := range []bool{false, true} {
		initialization := startProcess(t, "node", "init", "--dir", t.TempDir(), "--address", "127.0.0.1:7001", fmt.Sprint("--allow-plaintext-tokens=", isAllowed))
		initialization.requireExit(t, 0, "")
		if message := initialization.stderr.String(); strings.Contains(message, "set public_tls") == isAllowed {
			t.Errorf("with --allow-plaintext-tokens=%t, the message is %q", isAllowed, message)
		}
	}
}
