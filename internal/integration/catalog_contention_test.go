package integration

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/server/auth"
)

// A removal waits for the health of the node that never started, so other changes commit during each attempt.
func TestTokenWithPrefixCannotStarveARemoval(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	token := c.runCommand("token create --role admin --prefix example.org/")
	c.runCommand("node add", c.writeFile("new.yaml", c.initializeNode(3)), "--output", c.getPath("cluster.yaml"))
	ctx, cancel := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	defer workers.Wait()
	defer cancel()
	workers.Go(func() {
		for ctx.Err() == nil {
			body := fmt.Sprintf(`{"tokens":[{"sha256":"%x","roles":["admin"],"prefix":"example.org/"}]}`, [32]byte(auth.HashSecret(rand.Text())))
			sendRequest(http.MethodPost, c.getAdminURL(0)+"/v1/tokens/create", token, body)
		}
	})
	c.runCommand("node remove 3")
	if tokenCount := strings.Count(c.runCommand("token list"), "example.org/"); tokenCount < 3 {
		t.Errorf("%d tokens have the prefix, expected that the concurrent creations succeed", tokenCount)
	}
}
