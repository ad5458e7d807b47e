package workload

import "testing"

func TestCapacitySearchFindsTheHighestRateWithoutAMiss(t *testing.T) {
	for _, capacity := range []float64{5, 70, 1000, 23_456} {
		best, err := searchCapacity(1000, func(rate float64) (Trial, error) {
			return Trial{AnswerRate: rate, HasMiss: rate > capacity}, nil
		})
		if capacity < minTrialRate && err != nil {
			continue
		}
		if err != nil || best.AnswerRate > capacity || best.AnswerRate*capacityPrecision < capacity {
			t.Errorf("the search found %v for a capacity of %v: %v", best.AnswerRate, capacity, err)
		}
	}
}
