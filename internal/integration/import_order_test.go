package integration

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
)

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
	successor.requireValidity(false, copied)
}

func TestFinalImportIsPossibleAfterAnOffboardingWithAnotherToken(t *testing.T) {
	t.Parallel()
	old := startCluster(t, 1)
	successor, tokenPath := old.retireWithoutImport()
	firstToken := successor.token
	successor.token = successor.createToken(firstToken, "operator")
	successor.runCommand("offboard --no-tokens --keep-own-token --revoke-listed admin")
	successor.requireValidity(false, firstToken)
	successor.runCommand("token import --keep-token", getTokenID(old.token), tokenPath)
	successor.requireValidity(true, old.token)
}

func TestRepeatedImportWithKeepCreatedRevokesWhatARevokedHolderIssued(t *testing.T) {
	t.Parallel()
	old := startCluster(t, 1)
	contractor := old.createToken(old.token, "contractor")
	successor := old.moveToSuccessor()
	child := successor.createToken(contractor, "contractor")
	successor.runCommand("token import --revoked-holder contractor --keep-created", old.getPath("tokens.json"))
	successor.requireValidity(false, contractor)
	successor.requireValidity(false, child)
}

func TestRepeatedImportRevokesTheReplacementOfARevokedToken(t *testing.T) {
	t.Parallel()
	old := startCluster(t, 1)
	stolen := old.createToken(old.token, "colleague")
	successor := old.moveToSuccessor()
	replacement := successor.replaceToken(stolen)
	successor.runCommand("token import --revoked", getTokenID(stolen), old.getPath("tokens.json"))
	successor.requireValidity(false, replacement)
}

func TestImportRemembersTheRevocationsOfAnEarlierOne(t *testing.T) {
	t.Parallel()
	old := startCluster(t, 1)
	stolen, contractor := old.createToken(old.token, "colleague"), old.createToken(old.token, "contractor")
	successor, tokenPath := old.retireWithoutImport()
	successor.runCommand("token import --revoked-holder contractor --revoked", getTokenID(stolen), tokenPath)
	successor.runCommand("token import", tokenPath)
	successor.requireValidity(false, stolen, contractor)
	successor.requireValidity(true, old.token)
}
