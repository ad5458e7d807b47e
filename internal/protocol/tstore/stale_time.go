package tstore

import (
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// maxProposalAge covers the time from a coordinator's checks until its proposal arrives, and the skew of the two nodes.
const maxProposalAge = api.WriteTimeout + wire.MaxClockSkew

// repeatTimeChecks repeats the checks of a coordinator that depend on the time, because that node's clocks may have
// stopped. It reports whether command may be proposed: its tokens must not have expired, and each result must get a full retention.
// This node's time may be the outdated one, so each disagreement requests a measurement.
func (s *Store) repeatTimeChecks(command *wire.Command) (isAccepted bool) {
	checkedAt := s.endpoint.GetTimeBounds().Lower
	if command.Token == 0 || checkedAt == 0 {
		return true
	}
	checkedAt = checkedAt.Add(-maxProposalAge)
	checkBody := func(body wire.CommandBody, token wire.TokenTag) bool {
		if s.directory.Catalog.HasTokenExpired(token, checkedAt) {
			s.endpoint.RequestMeasurement()
			return false
		}
		write, isWrite := body.(*wire.Write)
		if !isWrite || write.IsIDOld || write.ID.GetTimestamp().Add(index.MaxCurrentIDAge) >= checkedAt {
			return true
		}
		s.endpoint.RequestMeasurement()
		// A late result suffices for one more retention. The time of a derived ID also limits the search for identical requests.
		write.IsIDOld = !write.ID.MayBeDerived() && write.ID.GetTimestamp().Add(index.DefaultResultRetention+index.MaxCurrentIDAge) >= checkedAt
		return write.IsIDOld
	}
	isAccepted = checkBody(command.Body, command.Token)
	for position := range command.Merged {
		isAccepted = isAccepted && checkBody(&command.Merged[position].Write, command.Merged[position].Token)
	}
	return isAccepted
}
