package integration

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/server/admin"
	"github.com/jorvik-press/shiftkv/internal/server/auth"
)

func getTokenID(secret string) string { return admin.GetTokenID(auth.HashSecret(secret)) }

func TestRepeatedActionUndoesNoLaterAction(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)

	creation, secret := c.captureAction("token create --role admin --holder bob")
	c.runCommand("token revoke", getTokenID(secret))
	creation.header.Del("Shiftkv-Action-Ticket")
	if status, _ := creation.sendTo(c, 1); status != http.StatusConflict || c.isTokenValid(secret) {
		t.Errorf("the repeated creation of a revoked token returned %d, expected 409 and an invalid token", status)
	}

	c.runCommand("token create --role admin --holder carol")
	revocation, _ := c.captureAction("token revoke --holder carol")
	secret = c.runCommand("token create --role admin --holder carol")
	if revocation.sendTo(c, 1); !c.isTokenValid(secret) {
		t.Error("the repeated revocation has revoked a later token")
	}

	pause, _ := c.captureAction("relocation pause")
	c.runCommand("relocation resume")
	pause.sendTo(c, 1)
	if _, body := sendRequest(http.MethodGet, c.getAdminURL(0)+"/v1/settings", c.token, ""); !strings.Contains(body, `"is_relocation_paused":false`) {
		t.Errorf("the settings after the repeated pause are %s", body)
	}

	addition, _ := c.captureAction("node add", c.writeFile("new.yaml", c.initializeNode(3)), "--output", c.getPath("cluster.yaml"))
	c.runCommand("relocation resume")
	c.runCommand("node remove 3")
	addition.sendTo(c, 1)
	if _, body := sendRequest(http.MethodGet, c.getAdminURL(0)+"/v1/nodes", c.token, ""); strings.Contains(body, c.getURL(3)) {
		t.Errorf("the roster after the repeated addition is %s", body)
	}
}

func TestActionWithoutTicketInTheSocketOfAPausedNodeUndoesNoLaterAction(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	requireNoError(t, c.nodes[2].command.Process.Signal(syscall.SIGSTOP))
	defer func() { _ = c.nodes[2].command.Process.Signal(syscall.SIGCONT) }()
	pauseEnded := time.After(2 * time.Second)
	c.startCommandAt(c.getAdminURL(0), c.token, "token list").requireExit(t, 0, "")
	connection, err := net.Dial("tcp", strings.TrimPrefix(c.getAdminURL(2), "http://"))
	requireNoError(t, err)
	defer func() { _ = connection.Close() }()
	_, err = fmt.Fprintf(connection, "POST /v1/maintenance HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\nContent-Length: 14\r\n\r\n%s", c.token, `{"pause":true}`)
	requireNoError(t, err)
	c.startCommandAt(c.getAdminURL(0), c.token, "relocation resume").requireExit(t, 0, "")
	<-pauseEnded
	requireNoError(t, c.nodes[2].command.Process.Signal(syscall.SIGCONT))
	statusLine, err := bufio.NewReader(connection).ReadString('\n')
	requireNoError(t, err)
	requireContains(t, statusLine, "503")
}

func TestActionWithoutTicketThatAProxyDelaysUndoesNoLaterAction(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	delayedRequests := make(chan adminRequest, 1)
	proxyURL, _, _ := strings.Cut(c.startAdminProxy(func(request adminRequest) (int, []byte) {
		delayedRequests <- request
		return http.StatusGatewayTimeout, nil
	}), ",")
	if status, _ := sendRequest(http.MethodPost, proxyURL+"/v1/maintenance", c.token, `{"pause":true}`); status != http.StatusGatewayTimeout {
		t.Fatalf("the proxy returned %d, expected 504", status)
	}
	c.runCommand("relocation resume")
	pause := <-delayedRequests
	// A node whose process has stalled refuses the request for 2 s.
	waitUntil(t, "the delayed pause gets a status other than 503", func() bool {
		status, _ := pause.sendTo(c, 0)
		return status != http.StatusServiceUnavailable
	})
	if _, body := sendRequest(http.MethodGet, c.getAdminURL(0)+"/v1/settings", c.token, ""); strings.Contains(body, `"is_relocation_paused":true`) {
		t.Errorf("the delayed pause undid the later resumption: %s", body)
	}
}

// sendTicketedAction posts body to node 0 with a new ticket.
func (c *testCluster) sendTicketedAction(path, token, body string) (int, string) {
	var ticket adminapi.Ticket
	_, document := sendRequest(http.MethodGet, c.getAdminURL(0)+adminapi.TicketPath, token, "")
	requireNoError(c.t, json.Unmarshal([]byte(document), &ticket))
	header := http.Header{"Authorization": {"Bearer " + token}, adminapi.TicketHeader: {ticket.Value}}
	status, response := adminRequest{http.MethodPost, path, header, []byte(body)}.sendTo(c, 0)
	return status, string(response)
}
