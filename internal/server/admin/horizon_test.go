package admin

import (
	"context"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// truncatedHistory has dropped every revocation up to version 10.
type truncatedHistory struct{ api.CatalogHistory }

func (truncatedHistory) GetHorizonVersion() wire.Version { return 10 }

func (truncatedHistory) GetSubjectVersion(string) wire.Version { return 0 }

func TestDelayedCreationCannotRestoreAForgottenToken(t *testing.T) {
	for ticket, isAccepted := range map[Ticket]bool{{Version: 9}: false, {Version: 11, IsImplicit: true}: false, {Version: 11}: true} {
		ctx := context.WithValue(t.Context(), orderingKey{}, ordering{ticket: ticket})
		if err := orderUpdate(ctx, api.Catalog{History: truncatedHistory{}}, &api.CatalogUpdate{PutTokens: []wire.Token{{}}}); (err == nil) != isAccepted {
			t.Errorf("the creation with the ticket %#v returned %v", ticket, err)
		}
	}
}
