package tstore

import (
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// maxProposalAge covers the time from a coordinator's checks until its proposal arrives, and the skew of the two nodes.
const maxProposalAge = api.WriteTimeout + wire.MaxClockSkew

// hasStaleTime repeats the checks of a coordinator that depend on the time, because that node's clocks may have
// stopped. The token must not have expired, and a write ID must leave its result a full retention.
func (s *Store) hasStaleTime(command *wire.Command) bool {
	checkedAt := s.endpoint.GetTimeBounds().Lower
	if command.Token == 0 || checkedAt == 0 {
		return false
	}
	checkedAt = checkedAt.Add(-maxProposalAge)
	isStale := func(body wire.CommandBody, token wire.TokenTag) bool {
		write, isWrite := body.(*wire.Write)
		return isWrite && !write.IsIDOld && write.ID.GetTimestamp().Add(index.MaxCurrentIDAge) < checkedAt || s.directory.Catalog.HasTokenExpired(token, checkedAt)
	}
	return isStale(command.Body, command.Token) ||
		slices.ContainsFunc(command.Merged, func(merged wire.MergedWrite) bool { return isStale(&merged.Write, merged.Token) })
}
