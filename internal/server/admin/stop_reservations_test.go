package admin

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestStopReservationEndsWithOneRestartOrItsExpiry(t *testing.T) {
	first, restarted := &wire.NodeReport{Incarnation: 1, IsReady: true}, &wire.NodeReport{Incarnation: 2, IsReady: true}
	for name, test := range map[string]struct {
		reportsAtApprovals []*wire.NodeReport
		report             *wire.NodeReport
		elapsed            time.Duration
		isPending          bool
	}{
		"running":                 {[]*wire.NodeReport{first}, first, 59 * time.Second, true},
		"expired":                 {[]*wire.NodeReport{first}, first, time.Minute, false},
		"clock stepped back":      {[]*wire.NodeReport{first}, first, -time.Hour, false},
		"unreachable":             {[]*wire.NodeReport{first}, nil, 0, true},
		"starting":                {[]*wire.NodeReport{first}, &wire.NodeReport{Incarnation: 2}, 0, true},
		"restarted":               {[]*wire.NodeReport{first}, restarted, 0, false},
		"approved twice":          {[]*wire.NodeReport{first, first}, restarted, 0, true},
		"approved in each run":    {[]*wire.NodeReport{first, restarted}, &wire.NodeReport{Incarnation: 3, IsReady: true}, 0, false},
		"unreachable at approval": {[]*wire.NodeReport{nil}, first, 0, true},
	} {
		now, record := wire.NewTimestamp(time.Now()), wire.StopReservations{}
		for _, report := range test.reportsAtApprovals {
			record = *planStopReservations(record, []api.ReportedNode{{Report: report}}, now, adminapi.StopReservationRequest{IDs: []wire.NodeID{0}, DurationMilliseconds: 60_000})
		}
		if _, isPending := selectPendingStops(record, []api.ReportedNode{{Report: test.report}}, api.TimeBounds{Lower: now.Add(test.elapsed), Upper: now.Add(test.elapsed)})[0]; isPending != test.isPending {
			t.Errorf("%s: isPending = %t", name, isPending)
		}
	}
}
