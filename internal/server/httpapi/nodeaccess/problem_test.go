package nodeaccess

import (
	"errors"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
)

func TestProblemNamesThePeersFormatInsteadOfTheClocks(t *testing.T) {
	problem := GetProblem(errors.Join(api.ErrNoClusterTime, &api.PeerFormatError{PeerFormat: 6, ActiveFormat: 7}))
	if problem.Type != publicapi.ErrUnavailable.Type || !strings.Contains(problem.Detail, "format 6") || !strings.Contains(problem.Detail, "upgrade all nodes at once") {
		t.Errorf("got %+v, expected an unavailable problem that names format 6", problem)
	}
}
