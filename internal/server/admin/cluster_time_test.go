package admin

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/auth"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/fakebackend"
)

// newUnmeasuredService returns a node whose clock is the upper bound of the cluster time, and the lower bound.
func newUnmeasuredService(uncertainty time.Duration) (*Service, wire.Timestamp) {
	backend, now := fakebackend.New(), wire.NewTimestamp(time.Now())
	backend.Status.TimeBounds = api.TimeBounds{Lower: now.Add(-uncertainty), Upper: now}
	backend.Status.HasApproximateTime = uncertainty < time.Minute
	return &Service{Backend: backend}, backend.Status.TimeBounds.Lower
}

func TestUnverifiedClockExtendsNoTokenLifetime(t *testing.T) {
	for _, test := range []struct {
		uncertainty, lifetime time.Duration
		expectedErr           error
	}{{720 * time.Hour, 5 * time.Second, api.ErrNoClusterTime}, {720 * time.Hour, 0, nil}, {2 * time.Second, time.Hour, nil}} {
		service, lowerBound := newUnmeasuredService(test.uncertainty)
		specification := adminapi.TokenSpecification{Holder: "visitor", Roles: []string{"write"}, SHA256: strings.Repeat("1", 64), LifetimeMilliseconds: test.lifetime.Milliseconds()}
		created, err := service.CreateTokens(t.Context(), rootToken, adminapi.CreateTokensRequest{Tokens: []adminapi.TokenSpecification{specification}, IsDryRun: true})
		if !errors.Is(err, test.expectedErr) || err == nil && !created.Tokens[0].CreatedAt.Equal(lowerBound.ToTime()) {
			t.Errorf("%+v: got %+v and %v, expected a creation at %v", test, created, err, lowerBound.ToTime())
		}
	}
}

func TestRotationNeedsOnlyAnApproximateTime(t *testing.T) {
	for uncertainty, expected := range map[time.Duration]error{2 * time.Second: nil, time.Hour: api.ErrNoClusterTime} {
		service, _ := newUnmeasuredService(uncertainty)
		actor := wire.Token{Hash: auth.HashSecret(fakebackend.AdminSecret), Roles: wire.AllRoles}
		if _, err := service.RequestMaintenance(t.Context(), actor, adminapi.MaintenanceRequest{Rotate: true}); !errors.Is(err, expected) {
			t.Errorf("with an uncertainty of %v, got %v, expected %v", uncertainty, err, expected)
		}
	}
}
