package adminhandler

import (
	"context"
	"sync"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/admin"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/nodeaccess"
)

const (
	stallSampleInterval = 250 * time.Millisecond
	// minStallDuration is the gap between two samples from which the process counts as having been paused.
	minStallDuration = time.Second
	// backlogDuration is the time that a resumed process gets to read the requests that waited in its sockets.
	backlogDuration = 2 * time.Second
)

// stallMonitor dates the actions that have no ticket. One that is read just after a pause of the process may have
// been sent at any time during it.
type stallMonitor struct {
	mutex               sync.Mutex
	latest, beforeStall admin.Ticket
	sampledAt           time.Time
	resumedAt           time.Time
}

// run returns when the server stops.
func (monitor *stallMonitor) run(node *nodeaccess.Node) {
	for {
		if status, err := node.GetStatus(); err == nil {
			monitor.addSample(admin.Ticket{Version: status.CatalogVersion, Time: status.Time}, time.Now())
		}
		select {
		case <-node.Lifetime.Done():
			return
		case <-time.After(stallSampleInterval):
		}
	}
}

// isStalled also compares the wall clock, because the monotonic clock stops while a machine is suspended.
func (monitor *stallMonitor) isStalled(now time.Time) bool {
	return !monitor.sampledAt.IsZero() && max(now.Sub(monitor.sampledAt), now.Round(0).Sub(monitor.sampledAt)) >= minStallDuration
}

func (monitor *stallMonitor) addSample(ticket admin.Ticket, now time.Time) {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	monitor.detectStall(now)
	monitor.latest, monitor.sampledAt = ticket, now
}

func (monitor *stallMonitor) detectStall(now time.Time) {
	if monitor.isStalled(now) {
		monitor.beforeStall, monitor.resumedAt = monitor.latest, now
	}
}

// getBacklogTicket returns the last sample before a pause that ended within backlogDuration.
func (monitor *stallMonitor) getBacklogTicket(now time.Time) (_ admin.Ticket, exists bool) {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	monitor.detectStall(now)
	return monitor.beforeStall, now.Sub(monitor.resumedAt) < backlogDuration
}

// getActionTicket returns the ticket of request, or else the earliest at which it can have reached this node.
func (handler *Handler) getActionTicket(request *listener.Request) (admin.Ticket, error) {
	if header, isPresent := request.Headers.GetHeader(adminapi.TicketHeader); isPresent {
		return admin.ParseTicket(string(header))
	}
	ticket, err := handler.getArrivalTicket()
	ticket.IsImplicit = true
	return ticket, err
}

func (handler *Handler) getArrivalTicket() (admin.Ticket, error) {
	if ticket, exists := handler.stalls.getBacklogTicket(time.Now()); exists {
		return ticket, nil
	}
	ctx, cancel := handler.newContext()
	defer cancel()
	ticket, err := handler.service.IssueTicket(ctx)
	if earlier, exists := handler.stalls.getBacklogTicket(time.Now()); exists {
		return earlier, nil
	}
	return ticket, err
}

func (handler *Handler) issueTicket(ctx context.Context, _ wire.Token) (adminapi.Ticket, error) {
	ticket, err := handler.service.IssueTicket(ctx)
	return adminapi.Ticket{Value: ticket.String()}, err
}
