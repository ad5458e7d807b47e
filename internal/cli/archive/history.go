package archive

import (
	"bytes"
	"cmp"
	"context"
	"time"
)

// HistoryEvent has exactly one field.
type HistoryEvent struct {
	Gap    *Gap
	Base   *BaseState
	Change *Change
}

// BaseState is the state in which a base found a key. It has no version or writer.
type BaseState struct {
	// FinishedAt is the end of the base. A change up to that time may already be included.
	FinishedAt time.Time
	IsAbsent   bool
	Value      []byte
}

// GetInitialGap describes the time before the first event of any history.
func (a *Archive) GetInitialGap() Gap { return a.manifest.getInitialGap() }

// VisitHistory passes the events of key to visit, oldest first. Of each period's bases it reads the first, because the
// changes determine the others.
func (a *Archive) VisitHistory(ctx context.Context, key string, visit func(HistoryEvent) error) (err error) {
	for periodIndex, p := range a.listUsablePeriods() {
		for _, segment := range a.segments[periodIndex] {
			if err == nil && len(p.Bases) > 0 && p.Bases[0].Segment == segment.number {
				err = a.visitBaseState(ctx, p.Bases[0], key, visit)
			}
			if err != nil {
				return err
			}
			err = segment.visitKeys(ctx, []string{key}, func(_ int, change Change, _ location) error { return visit(HistoryEvent{Change: &change}) })
		}
		if err == nil && p.EndCause != "" {
			err = visit(HistoryEvent{Gap: new(a.manifest.getGapAfter(periodIndex))})
		}
	}
	return err
}

func (a *Archive) visitBaseState(ctx context.Context, listed base, key string, visit func(HistoryEvent) error) error {
	state := BaseState{FinishedAt: cmp.Or(listed.FinishedAt, listed.SummaryStartedAt), IsAbsent: true}
	_, err := a.getBaseFile(listed).visitKeys(ctx, []string{key}, func(_ int, value []byte, _ location) {
		state.IsAbsent, state.Value = false, bytes.Clone(value)
	})
	if err != nil {
		return err
	}
	return visit(HistoryEvent{Base: &state})
}
