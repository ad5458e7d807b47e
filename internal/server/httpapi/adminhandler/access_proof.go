package adminhandler

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const accessProofLifetime = 15 * time.Minute

// accessProof verifies that a token's holder can create a file in the data directory now. A copy of the node's
// files does not help, and neither does a file for another token, from another process or older than accessProofLifetime.
type accessProof struct {
	directory string

	mutex     sync.Mutex
	nonce     string
	expiresAt time.Time
}

// getPath returns the file that proves the access of the token's holder.
func (proof *accessProof) getPath(tokenHash wire.Digest, now time.Time) string {
	proof.mutex.Lock()
	defer proof.mutex.Unlock()
	if !now.Before(proof.expiresAt) {
		proof.nonce, proof.expiresAt = rand.Text(), now.Add(accessProofLifetime)
	}
	digest := sha256.Sum256(append(tokenHash[:], proof.nonce...))
	return filepath.Join(proof.directory, fmt.Sprintf("allow-recovery-%x", digest[:8]))
}

// confirmActor confirms the token of an action. Peers cannot rule out a revocation, because their disks may be
// old, so a token that only they confirm also needs an accessProof.
func (handler *Handler) confirmActor(token wire.Token, source api.TokenSource) error {
	if source != api.SourceAllPeers {
		return handler.node.ConfirmToken(token, source)
	}
	ctx, cancel := handler.newContext()
	defer cancel()
	if isConfirmedByShard, err := handler.service.ConfirmToken(ctx, token, source); isConfirmedByShard || err != nil {
		return err
	}
	return handler.accessProof.verify(token.Hash, adminapi.ErrAccessProofRequired)
}

// verify returns refusal, with the name of the file, unless that file exists.
func (proof *accessProof) verify(tokenHash wire.Digest, refusal *publicapi.Problem) error {
	path, err := filepath.Abs(proof.getPath(tokenHash, time.Now()))
	if err != nil {
		return err
	}
	if _, err := os.Stat(path); err != nil {
		return refusal.WithDetail("create the empty file %s on this node's machine", path)
	}
	return nil
}
