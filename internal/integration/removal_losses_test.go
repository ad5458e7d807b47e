package integration

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestRemovalOfTheLastCopiesNeedsTheirListAccepted(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	c.runCommand("node ok-to-stop --wait 3")
	c.nodes[3].stop(t)
	nodeURL, err := url.Parse(c.getAdminURL(0))
	requireNoError(t, err)
	// One node of four never has the last copy, so the proxy reports that loss.
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != adminapi.SurvivorScanPath {
			httputil.NewSingleHostReverseProxy(nodeURL).ServeHTTP(writer, request)
			return
		}
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(adminapi.SurvivorPage{Version: 1, LostRanges: publicapi.DescribeKeyRanges([]wire.KeyRange{wire.NewSingleKeyRange("key")})})
	}))
	defer proxy.Close()
	startRemoval := func(flags string) *process {
		arguments := strings.Fields("node remove 3 --lost-shard 1 --accept-data-loss " + flags)
		return startProcess(t, append(arguments, "--admin-url", proxy.URL, "--token-file", c.writeFile("removal.token", c.token))...)
	}
	refused := startRemoval("--accept-stale-keys 00000000")
	refused.requireExit(t, 2, `the key "key": no survivor has a copy`)
	accepted := startRemoval(regexp.MustCompile(`--accept-stale-keys \w+`).FindString(refused.stderr.String()))
	accepted.requireExit(t, 0, "Removed nodes 3. Stop them, and delete their keys and data only after the restore")
}
