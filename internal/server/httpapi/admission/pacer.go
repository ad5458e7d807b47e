package admission

import (
	"container/list"
	"sync"
	"time"
)

// PacerConfig configures a Pacer.
type PacerConfig struct {
	// Yield returns once all other work that is ready has had its turn on a processor.
	Yield func()
	// Quantum is the cost that one round admits.
	Quantum int
	// MaxWait lets a burst through. Once the queue has not been empty for that long, it is an overload: a waiter
	// is then refused after OverloadWait, so that it tries another node.
	MaxWait, OverloadWait time.Duration
	// MaxRefusals limits the refusals of one round, so others may come late. Clients that repeat a refused request
	// at once would otherwise lengthen the rounds, and with them the latency of all other work.
	MaxRefusals int
}

// Pacer gives new work only the processor time that other work leaves. It admits one quantum, yields, and repeats.
// Under overload the queue thus forms here, where it is fair and expires, and not in the scheduler or in the kernel.
// It needs no estimate of the capacity. See journal/listener-overload.md.
type Pacer[Key comparable] struct {
	config PacerConfig

	mutex sync.Mutex
	// runRounds runs if and only if credit is not positive.
	credit int
	queues map[Key]*pacedQueue[Key]
	// turns holds each *pacedQueue in the order of service, and arrivals each *pacedWaiter, oldest first.
	turns, arrivals list.List
	// roundDuration is a moving average.
	roundDuration time.Duration
}

type pacedQueue[Key comparable] struct {
	key     Key
	turn    *list.Element
	waiters []*pacedWaiter[Key]
}

type pacedWaiter[Key comparable] struct {
	queue     *pacedQueue[Key]
	arrival   *list.Element
	arrivedAt time.Time
	cost      int
	onTurn    func(isAdmitted bool)
}

// NewPacer returns an idle pacer, which has no goroutine and no timer.
func NewPacer[Key comparable](config PacerConfig) *Pacer[Key] {
	return &Pacer[Key]{config: config, credit: config.Quantum, queues: make(map[Key]*pacedQueue[Key])}
}

// Admit waits for the turn of key, and returns false if the work is refused. Clients take turns.
func (pacer *Pacer[Key]) Admit(key Key, cost int) bool {
	pacer.mutex.Lock()
	if pacer.tryCharge(cost) {
		pacer.mutex.Unlock()
		return true
	}
	turn := make(chan bool, 1)
	pacer.addWaiter(key, cost, func(isAdmitted bool) { turn <- isAdmitted })
	pacer.mutex.Unlock()
	return <-turn
}

// AdmitOrQueue returns true if the work may start now. Otherwise onTurn later receives the result of Admit, and must
// neither block nor call the pacer.
func (pacer *Pacer[Key]) AdmitOrQueue(key Key, cost int, onTurn func(isAdmitted bool)) bool {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	isAdmitted := pacer.tryCharge(cost)
	if !isAdmitted {
		pacer.addWaiter(key, cost, onTurn)
	}
	return isAdmitted
}

// RecordYield reports that the caller has just done the equivalent of PacerConfig.Yield. Unless the quantum is used up, a
// new one starts, so that bursts below a quantum never wait.
func (pacer *Pacer[Key]) RecordYield() {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	if pacer.credit > 0 {
		pacer.credit = pacer.config.Quantum
	}
}

func (pacer *Pacer[Key]) tryCharge(cost int) bool {
	if pacer.credit <= 0 {
		return false
	}
	if pacer.credit -= cost; pacer.credit <= 0 {
		go pacer.runRounds()
	}
	return true
}

func (pacer *Pacer[Key]) addWaiter(key Key, cost int, onTurn func(isAdmitted bool)) {
	queue := pacer.queues[key]
	if queue == nil {
		queue = &pacedQueue[Key]{key: key}
		queue.turn, pacer.queues[key] = pacer.turns.PushBack(queue), queue
		// If not all waiters can be served in time, a client with no other goes first: it is the least likely to be a flood.
		if time.Duration(pacer.arrivals.Len()/pacer.config.Quantum)*pacer.roundDuration > pacer.config.OverloadWait {
			pacer.turns.MoveToFront(queue.turn)
		}
	}
	entry := &pacedWaiter[Key]{queue: queue, arrivedAt: time.Now(), cost: cost, onTurn: onTurn}
	entry.arrival, queue.waiters = pacer.arrivals.PushBack(entry), append(queue.waiters, entry)
}

func (pacer *Pacer[Key]) runRounds() {
	for startedAt, hasCredit := time.Now(), false; !hasCredit; {
		roundStartedAt := time.Now()
		pacer.config.Yield()
		pacer.mutex.Lock()
		now := time.Now()
		pacer.roundDuration += (now.Sub(roundStartedAt) - pacer.roundDuration) / 8
		for pacer.credit += pacer.config.Quantum; pacer.credit > 0 && pacer.turns.Len() > 0; {
			queue := pacer.turns.Front().Value.(*pacedQueue[Key])
			pacer.credit -= queue.waiters[0].cost
			pacer.turns.MoveToBack(queue.turn)
			pacer.finishFirstWaiter(queue, true)
		}
		pacer.refuseExpiredWaiters(now, now.Sub(startedAt) >= pacer.config.MaxWait)
		hasCredit = pacer.credit > 0
		pacer.mutex.Unlock()
	}
}

func (pacer *Pacer[Key]) refuseExpiredWaiters(now time.Time, isOverloaded bool) {
	maxWait := pacer.config.MaxWait
	if isOverloaded {
		maxWait = pacer.config.OverloadWait
	}
	for range min(pacer.arrivals.Len(), pacer.config.MaxRefusals) {
		oldest := pacer.arrivals.Front().Value.(*pacedWaiter[Key])
		if now.Sub(oldest.arrivedAt) < maxWait {
			return
		}
		pacer.finishFirstWaiter(oldest.queue, false)
	}
}

func (pacer *Pacer[Key]) finishFirstWaiter(queue *pacedQueue[Key], isAdmitted bool) {
	entry := queue.waiters[0]
	pacer.arrivals.Remove(entry.arrival)
	if queue.waiters = queue.waiters[1:]; len(queue.waiters) == 0 {
		pacer.turns.Remove(queue.turn)
		delete(pacer.queues, queue.key)
	}
	entry.onTurn(isAdmitted)
}
