package integration

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/knownbug"
)

// checkTokenRevoked returns an error if c accepts token.
func (c *testCluster) checkTokenRevoked(token string) error {
	if c.isTokenValid(token) {
		return errors.New("token " + getTokenID(token) + " is valid, expected it to be revoked")
	}
	return nil
}

func TestImportDuringAnOffboardingStoresNoUnreviewedToken(t *testing.T) {
	t.Parallel()
	old := startCluster(t, 1)
	copied := old.createToken(old.token, "colleague")
	successor, tokenPath := old.retireWithoutImport()
	nodeURL, err := url.Parse(successor.getAdminURL(0))
	requireNoError(t, err)
	var isPaused atomic.Bool
	resumed := make(chan struct{})
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == adminapi.ReplaceNodeKeys.Path {
			isPaused.Store(true)
			<-resumed
		}
		httputil.NewSingleHostReverseProxy(nodeURL).ServeHTTP(writer, request)
	}))
	defer proxy.Close()
	resumeOffboarding := sync.OnceFunc(func() { close(resumed) })
	defer resumeOffboarding()
	offboard := startProcess(t, "offboard", "--no-tokens", "--keep-own-token", "--revoke-listed", "admin,write",
		"--admin-url", proxy.URL, "--token-file", successor.writeFile("offboard.token", successor.token))
	waitUntil(t, "the offboarding reaches step 3", isPaused.Load)
	successor.runCommand("token import", tokenPath)
	resumeOffboarding()
	offboard.requireExit(t, 0, "")
	knownbug.ExpectFailure(t, "bug-tokens-escape-running-offboarding", successor.checkTokenRevoked(copied))
}

func TestFinalImportIsPossibleAfterAnOffboardingWithAnotherToken(t *testing.T) {
	t.Parallel()
	old := startCluster(t, 1)
	successor, tokenPath := old.retireWithoutImport()
	firstToken := successor.token
	successor.token = successor.createToken(firstToken, "operator")
	successor.runCommand("offboard --no-tokens --keep-own-token --revoke-listed admin")
	successor.requireValidity(false, firstToken)
	finalImport := successor.startCommand(successor.token, "token import", tokenPath)
	waitUntil(t, "the import exits", finalImport.hasExited)
	var violation error
	if message := finalImport.stderr.String(); strings.Contains(message, "printed for this cluster") {
		violation = errors.New(message)
	} else {
		finalImport.requireExit(t, 0, "")
	}
	knownbug.ExpectFailure(t, "bug-successor-refuses-valid-tokens", violation)
}

func TestRepeatedImportWithKeepCreatedRevokesWhatARevokedHolderIssued(t *testing.T) {
	t.Parallel()
	old := startCluster(t, 1)
	contractor := old.createToken(old.token, "contractor")
	successor := old.moveToSuccessor()
	child := successor.createToken(contractor, "contractor")
	successor.runCommand("token import --revoked-holder contractor --keep-created", old.getPath("tokens.json"))
	successor.requireValidity(false, contractor)
	knownbug.ExpectFailure(t, "bug-repeated-import-spares-tokens", successor.checkTokenRevoked(child))
}

func TestRepeatedImportRevokesTheReplacementOfARevokedToken(t *testing.T) {
	t.Parallel()
	old := startCluster(t, 1)
	stolen := old.createToken(old.token, "colleague")
	successor := old.moveToSuccessor()
	replacement := successor.replaceToken(stolen)
	successor.runCommand("token import --revoked", getTokenID(stolen), old.getPath("tokens.json"))
	knownbug.ExpectFailure(t, "bug-repeated-import-spares-tokens", successor.checkTokenRevoked(replacement))
	successor.runCommand("token revoke", getTokenID(stolen))
	successor.requireValidity(false, replacement)
}
