package probing

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
)

func TestFastProbingStaysBelowAMajorityForOneEpoch(t *testing.T) {
	const trialTime = 10 * time.Millisecond
	config := newConfig(256)
	s := startSimulation(t, config, 1)
	count := s.measureCoverage(&memberSearch{config: config, random: s.random, slotPeriod: math.MaxInt}, trialTime, minGroupLifetime)
	if err := s.GetFailure(); err != nil {
		t.Fatal(err)
	}
	var violation error
	if count >= placement.GetMajority(config.GroupSize) {
		violation = fmt.Errorf("the attacker blocks %d of %d members after %v", count, config.GroupSize, minGroupLifetime)
	}
	knownbug.ExpectFailure(t, "bug-probing-finds-group", violation)
}
