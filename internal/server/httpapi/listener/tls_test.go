package listener

import (
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/server/httpapi/apitest"
)

func TestCertificateReloads(t *testing.T) {
	directory, now := t.TempDir(), time.Now()
	loader := &certificateLoader{files: apitest.WriteCertificate(t, directory), logger: slog.New(slog.DiscardHandler)}
	first := loader.getCertificate(now)
	apitest.RequireNoError(t, os.WriteFile(loader.files.KeyFile, []byte("half written"), 0o600))
	if first == nil || loader.getCertificate(now.Add(certificateCheckInterval)) != first {
		t.Fatal("an invalid key replaced the certificate")
	}
	apitest.WriteCertificate(t, directory)
	if loader.getCertificate(now.Add(2 * certificateCheckInterval)).Leaf.Equal(first.Leaf) {
		t.Error("the new certificate was not loaded")
	}
}
