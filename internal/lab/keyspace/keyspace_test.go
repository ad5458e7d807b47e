package keyspace

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
)

func TestZipfMatchesTheExactDistribution(t *testing.T) {
	const rankCount, drawCount = 50, 400_000
	for _, exponent := range []float64{0, 0.99, 1, 1.25} {
		zipf, random := NewZipf(rankCount, exponent), rand.New(rand.NewPCG(1, 2))
		var counts [rankCount]float64
		for range drawCount {
			counts[zipf.DrawRank(random)]++
		}
		totalWeight := 0.0
		for rank := range rankCount {
			totalWeight += math.Pow(float64(rank+1), -exponent)
		}
		for rank, count := range counts {
			share := math.Pow(float64(rank+1), -exponent) / totalWeight
			if expected := share * drawCount; math.Abs(count-expected) > 5*math.Sqrt(expected) {
				t.Errorf("exponent %v: rank %d was drawn %v times, expected %.0f", exponent, rank, count, expected)
			}
			if actual := zipf.GetShare(rank); math.Abs(actual/share-1) > 0.02 {
				t.Errorf("exponent %v: GetShare(%d) is %v, expected %v", exponent, rank, actual, share)
			}
		}
	}
}

func TestNamesRoundTripAndSortByIndex(t *testing.T) {
	keys, previousName := Keyspace{Seed: 7}, ""
	for _, key := range []history.KeyIndex{0, 9, 10, 99, 100, 200_000_000, math.MaxUint32} {
		name := keys.GetName(key)
		if parsed, isValid := keys.ParseName(name); !isValid || parsed != key || name <= previousName {
			t.Errorf("name %q of key %d parses as %d, %t, and follows %q", name, key, parsed, isValid, previousName)
		}
		previousName = name
	}
	if _, isValid := keys.ParseName(Keyspace{Seed: 8}.GetName(1)); isValid {
		t.Error("ParseName accepted a name with another seed")
	}
}
