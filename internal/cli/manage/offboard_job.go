package manage

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/server/admin"
)

// maxOffboardingAge keeps an abandoned offboarding from certifying its cutoff for a person who has had access again since.
const maxOffboardingAge = 7 * 24 * time.Hour

// computeOffboardingJob identifies the command, and every token and node key that can see the layout. If one of those
// changes, the earlier cutoff is not enough. Without a holder or a name, nothing identifies the person, and the result is empty.
func (s *session) computeOffboardingJob(ctx context.Context, options offboardOptions) (string, error) {
	if len(options.request.Holders) == 0 && options.jobName == "" {
		return "", nil
	}
	list, err := callAdmin(ctx, s, (*adminapi.Client).ListTokens)
	if err != nil {
		return "", err
	}
	roster, err := callAdmin(ctx, s, (*adminapi.Client).GetRoster)
	credentials := admin.SelectTokenIDs(list.Tokens, layoutRoles)
	for _, node := range roster.Nodes {
		credentials = append(credentials, node.PublicKeys...)
	}
	slices.Sort(credentials)
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q %q %q", options.jobName, slices.Sorted(slices.Values(options.request.Holders)), options.relayout.FirstPrefixes, credentials))
	return hex.EncodeToString(digest[:adminapi.MaxRelayoutJobSize/2]), err
}

// hasReachedLastStep reports that the same command has requested the relayout of settings as its last step, and has not seen its end.
func (s *session) hasReachedLastStep(ctx context.Context, options offboardOptions, settings adminapi.Settings) (bool, error) {
	if settings.RelayoutJob == "" || settings.ClusterTime.Sub(settings.RelayoutCutoff) > maxOffboardingAge {
		return false, nil
	}
	job, err := s.computeOffboardingJob(ctx, options)
	return job == settings.RelayoutJob, err
}
