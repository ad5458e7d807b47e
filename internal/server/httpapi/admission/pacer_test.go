package admission

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// processorModel is one processor in virtual time. Admitted work costs it 1 ms and a refusal 50 µs.
type processorModel struct {
	pacer   *Pacer[int]
	backlog atomic.Int64
}

func newProcessorModel() *processorModel {
	model := &processorModel{}
	model.pacer = NewPacer[int](PacerConfig{
		Yield:   func() { time.Sleep(time.Microsecond); time.Sleep(time.Duration(model.backlog.Swap(0))) },
		Quantum: 1, MaxWait: 500 * time.Millisecond, OverloadWait: 100 * time.Millisecond, MaxRefusals: 128,
	})
	return model
}

func (model *processorModel) serveRequest(client int) bool {
	isAdmitted, cost := model.pacer.Admit(client, 1), 50*time.Microsecond
	if isAdmitted {
		cost = time.Millisecond
	}
	model.backlog.Add(int64(cost))
	return isAdmitted
}

// runOpenLoop sends requests for 3 s, and returns how many of the second second's were admitted within 110 ms.
func (model *processorModel) runOpenLoop(rate int, getClient func(index int) int) int {
	var timelyCount atomic.Int64
	var requests sync.WaitGroup
	for index := range 3 * rate {
		time.Sleep(time.Second / time.Duration(rate))
		requests.Go(func() {
			if sentAt := time.Now(); model.serveRequest(getClient(index)) && time.Since(sentAt) < 110*time.Millisecond && index/rate == 1 {
				timelyCount.Add(1)
			}
		})
	}
	requests.Wait()
	time.Sleep(time.Second)
	return int(timelyCount.Load())
}

func TestGoodputOfIndependentClientsStaysNearTheIdeal(t *testing.T) {
	for _, rate := range []int{800, 2000, 2500, 10000} {
		synctest.Test(t, func(t *testing.T) {
			model, ideal := newProcessorModel(), min(float64(rate), (1000-0.05*float64(rate))/0.95)
			if goodput := model.runOpenLoop(rate, func(index int) int { return index }); float64(goodput) < 0.95*ideal {
				t.Errorf("at %d requests/s the goodput is %d, and the ideal %.0f", rate, goodput, ideal)
			}
			if len(model.pacer.queues) != 0 {
				t.Errorf("the idle pacer keeps %d queues", len(model.pacer.queues))
			}
		})
	}
}

func TestFloodFromManyAddressesDoesNotDisplaceReaders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		model := newProcessorModel()
		var flood sync.WaitGroup
		flood.Go(func() { model.runOpenLoop(10000, func(index int) int { return index % 300 }) })
		if count := model.runOpenLoop(50, func(index int) int { return -1 - index }); count != 50 {
			t.Errorf("%d of 50 readers were admitted in time", count)
		}
		flood.Wait()
	})
}

func TestBurstAndClosedLoopAreNotRefused(t *testing.T) {
	for clientCount, requestCount := range map[int]int{400: 1, 50: 40} {
		synctest.Test(t, func(t *testing.T) {
			model := newProcessorModel()
			var clients sync.WaitGroup
			for client := range clientCount {
				clients.Go(func() {
					for range requestCount {
						if !model.serveRequest(client) {
							t.Errorf("one of %d clients was refused", clientCount)
						}
					}
				})
			}
			clients.Wait()
			time.Sleep(time.Second)
		})
	}
}

func TestPacerQueuesOnlyBurstsAboveAQuantumBetweenYields(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rounds, turns := make(chan struct{}), make(chan bool, 1)
		pacer := NewPacer[int](PacerConfig{Quantum: 4, MaxWait: time.Second, Yield: func() { <-rounds }})
		admitWork := func(cost int) bool { return pacer.AdmitOrQueue(0, cost, func(isAdmitted bool) { turns <- isAdmitted }) }
		for range 10 {
			if pacer.RecordYield(); !admitWork(3) {
				t.Fatal("a burst below the quantum was queued")
			}
		}
		admitWork(1)
		if pacer.RecordYield(); admitWork(1) {
			t.Fatal("RecordYield admitted work beyond an exhausted quantum")
		}
		if close(rounds); !<-turns {
			t.Error("the next round refused the queued work")
		}
	})
}
