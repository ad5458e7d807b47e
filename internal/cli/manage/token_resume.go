package manage

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/server/admin"
	"github.com/jorvik-press/shiftkv/internal/server/auth"
	"github.com/jorvik-press/shiftkv/internal/server/config"
)

// recordResumer adds the token of the session to checkpoint and to its file at path, before any request can fail.
func (s *session) recordResumer(checkpoint *tokenCheckpoint, path string) error {
	secret, err := s.settings.GetToken()
	id := admin.GetTokenID(auth.HashSecret(secret))
	if err != nil || id == checkpoint.CreatorID || slices.Contains(checkpoint.ResumerIDs, id) {
		return err
	}
	checkpoint.ResumerIDs = append(checkpoint.ResumerIDs, id)
	return replaceJSONLines(path, checkpoint)
}

// resumeTokenCreation completes a failed "token create --file". outputPath is unchanged until every batch is committed.
func (s *session) resumeTokenCreation(ctx context.Context, specifications []adminapi.TokenSpecification, checkpoint tokenCheckpoint, outputPath string) error {
	secrets := checkpoint.Secrets
	storedTokens := make(map[string]adminapi.Token, len(secrets))
	for batch := range slices.Chunk(specifications, adminapi.MaxTokensPerRequest) {
		created, err := sendAction(ctx, s, adminapi.CreateTokens, adminapi.CreateTokensRequest{
			Tokens: batch, IsResumed: true, StartVersion: checkpoint.StartVersion, CreatorID: checkpoint.CreatorID, ResumerIDs: checkpoint.ResumerIDs,
		})
		if errors.Is(err, adminapi.ErrRefused) {
			return fmt.Errorf("%w. Tokens of an earlier attempt may be valid, and %s has the secret of each row", err, outputPath+tokenCheckpointSuffix)
		} else if err != nil {
			return fmt.Errorf("%w. Repeat the command to continue", err)
		}
		for _, token := range created.Tokens {
			storedTokens[token.ID] = token
		}
		s.reportf("Created %d of %d tokens.", len(storedTokens), len(secrets))
	}
	var tokens []createdToken
	for index, secret := range secrets {
		id := admin.GetTokenID(auth.HashSecret(secret))
		if token, exists := storedTokens[id]; exists {
			tokens = append(tokens, createdToken{secret, token})
		} else {
			s.reportf("Token %s of row %d (holder %q) was revoked.", id, index+1, specifications[index].Holder)
		}
	}
	if err := replaceJSONLines(outputPath, tokens...); err != nil {
		return err
	}
	err := config.RemoveFile(outputPath + tokenCheckpointSuffix)
	if revokedCount := len(secrets) - len(tokens); err == nil && revokedCount > 0 {
		return fmt.Errorf("%d of %d tokens were revoked after an earlier attempt, and %s has all others: to replace them, use a new --file with only their rows",
			revokedCount, len(secrets), outputPath)
	}
	return err
}

func replaceJSONLines[Document any](path string, documents ...Document) (err error) {
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithPermissions(0o600))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Cleanup()) }()
	encoder := json.NewEncoder(file)
	for _, document := range documents {
		if err := encoder.Encode(document); err != nil {
			return err
		}
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return config.SyncParentDirectory(path)
}
