package admin

import (
	"context"
	"errors"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// ConfirmToken asks any shard whether token is valid, and fallback only if no shard answers. It fails with
// api.ErrUnavailable if fallback does not either.
func (s *Service) ConfirmToken(ctx context.Context, token wire.Token, fallback api.TokenSource) (isConfirmedByShard bool, _ error) {
	askSource := func(source api.TokenSource) error {
		_, err := api.Call(ctx, s.Backend, func(operations api.Operations, done func(wire.Token, error)) {
			operations.ConfirmToken(token.Hash, source, done)
		})
		return err
	}
	if err := askSource(api.SourceAnyShard); !errors.Is(err, api.ErrUnavailable) {
		return err == nil, err
	}
	return false, askSource(fallback)
}
