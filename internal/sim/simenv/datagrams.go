package simenv

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
)

const (
	// A stream waits streamRetransmissionTimeout for each segment that is lost twice, and fails after streamTimeout.
	streamRetransmissionTimeout = 200 * time.Millisecond
	streamTimeout               = 5 * time.Second
)

// transmission is the outcome of sending the datagrams of one message.
type transmission struct {
	isDelivered bool
	// extraDelay is the time that resends and queues add to the latency.
	extraDelay  time.Duration
	resentCount int
}

// drawTransmission loses each datagram of message independently, and resends as the transport does.
func (n *Network) drawTransmission(message Message) (result transmission) {
	random, machines := n.world.Random, n.world.machines
	lossRate := 1 - (1-n.Conditions.LossRate)*(1-machines[message.From].LossRate)*(1-machines[message.To].LossRate)
	countLosses := func(sentCount int) (lostCount int) {
		for range sentCount {
			if DrawBool(random, lossRate) {
				lostCount++
			}
		}
		return lostCount
	}
	fragmentCount := countDatagrams(message)
	missingCount := countLosses(fragmentCount)
	if fragmentCount > env.MaxFragmentCount {
		delay := time.Duration(countLosses(missingCount)) * streamRetransmissionTimeout
		return transmission{isDelivered: delay < streamTimeout, extraDelay: delay, resentCount: missingCount}
	}
	var budget env.ResendBudget
	for missingCount > 0 && missingCount < fragmentCount {
		result.extraDelay += budget.GetDelay()
		if !budget.TakeRequest(missingCount, fragmentCount) {
			break
		}
		if countLosses(1) == 0 {
			result.extraDelay += 2 * n.drawLatency(message.From, message.To)
			result.resentCount += missingCount
			missingCount = countLosses(missingCount)
		}
	}
	result.isDelivered = missingCount == 0
	return result
}
