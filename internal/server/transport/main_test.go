package transport_test

import (
	"os"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/cli/root"
	"github.com/jorvik-press/shiftkv/internal/server/transport"
)

func TestMain(m *testing.M) {
	if os.Getenv(transport.RunMainVariable) != "" {
		root.Run()
		return
	}
	os.Exit(m.Run())
}
