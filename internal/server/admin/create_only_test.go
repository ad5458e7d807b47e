package admin

import (
	"errors"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// floorBackend commits each update of the catalog at committedVersion. Its second shard confirms a floor with floorErr.
type floorBackend struct {
	tokenBackend
	floorErr error
	floors   chan wire.Version
}

const committedVersion = 7

func (backend floorBackend) Submit(task func(api.Operations)) { task(backend) }

func (floorBackend) UpdateCatalog(_ api.CatalogUpdate, done func(wire.Version, error)) {
	done(committedVersion, nil)
}

func (backend floorBackend) UpdateMetadata(shard wire.ShardID, update wire.MetadataUpdate, done func(error)) {
	if backend.floors <- update.(*wire.CatalogFloor).CatalogVersion; shard == 2 {
		done(backend.floorErr)
	} else {
		done(nil)
	}
}

func TestCreateOnlyTokenIsConfirmedByEveryShard(t *testing.T) {
	for _, floorErr := range []error{nil, api.ErrUnavailable} {
		backend := floorBackend{tokenBackend: tokenBackend{tokens: []wire.Token{rootToken}}, floorErr: floorErr, floors: make(chan wire.Version, 2)}
		service := &Service{Backend: backend, Genesis: wire.Genesis{ShardCount: 2}}
		request := adminapi.CreateTokensRequest{Tokens: []adminapi.TokenSpecification{{SHA256: formatHash("cms"), Roles: []string{"write"}}}}
		if _, err := service.CreateTokens(t.Context(), rootToken, request); err != nil || len(backend.floors) != 0 {
			t.Fatalf("an ordinary token raised %d floors with the error %v, expected neither", len(backend.floors), err)
		}
		request.Tokens[0].IsCreateOnly = true
		_, err := service.CreateTokens(t.Context(), rootToken, request)
		// Only the detail of a Problem reaches the administrator.
		problem, _ := errors.AsType[*publicapi.Problem](err)
		isReported := errors.Is(err, publicapi.ErrUnavailable) && strings.Contains(problem.Detail, "is stored")
		if floorErr == nil && err != nil || floorErr != nil && !isReported {
			t.Errorf("CreateTokens returned %v after the floor's error %v", err, floorErr)
		}
		if len(backend.floors) != 2 || <-backend.floors != committedVersion {
			t.Errorf("expected the floor %d in both shards", committedVersion)
		}
	}
}
