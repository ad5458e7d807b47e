package admin

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/auth"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/fakebackend"
)

// surveyCountingBackend counts the queries of the system shard's status. Its catalog has a relocation of all data in version 7.
type surveyCountingBackend struct {
	*fakebackend.Backend
	surveyCount int
}

func (backend *surveyCountingBackend) Submit(task func(api.Operations)) {
	backend.Backend.Submit(func(api.Operations) { task(backend) })
}

func (backend *surveyCountingBackend) GetCatalog(isCurrent bool, done func(api.Catalog, error)) {
	backend.Backend.GetCatalog(isCurrent, func(catalog api.Catalog, err error) {
		catalog.Version, catalog.Settings = 7, wire.Settings{RelocateBefore: wire.NewTimestamp(time.Now().Add(-2 * time.Hour)), RelocationVersion: 7}
		done(catalog, err)
	})
}

func (backend *surveyCountingBackend) GetShardStatus(shard wire.ShardID, done func(api.ShardStatus, error)) {
	if shard == wire.SystemShard {
		backend.surveyCount++
	}
	backend.Backend.GetShardStatus(shard, done)
}

func TestPrefixRequestSurveysOnceAndKeepsARelocationThatTheSurveyLacks(t *testing.T) {
	for surveyedVersion, expectedPrefix := range map[wire.Version]string{6: "", 7: "a/"} {
		backend := &surveyCountingBackend{Backend: fakebackend.New()}
		for _, shard := range backend.Shards {
			shard.SettingsVersion = surveyedVersion
		}
		actor := wire.Token{Hash: auth.HashSecret(fakebackend.AdminSecret), Roles: wire.AllRoles}
		settings, err := (&Service{Backend: backend}).RequestMaintenance(t.Context(), actor, adminapi.MaintenanceRequest{Relocate: true, Prefix: "a/"})
		if err != nil || backend.surveyCount != 1 || settings.RelocatePrefix != expectedPrefix {
			t.Errorf("SettingsVersion %d: got %d surveys, prefix %q and error %v, expected 1 survey and prefix %q",
				surveyedVersion, backend.surveyCount, settings.RelocatePrefix, err, expectedPrefix)
		}
	}
}
