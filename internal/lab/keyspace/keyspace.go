// Package keyspace names the keys of a run, and draws them by popularity.
package keyspace

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// keysPerNewsroom is the number of consecutive key indexes that share a prefix.
const keysPerNewsroom = 100

// AbsentKeyCount bounds the offset of GetAbsentKey.
const AbsentKeyCount = 1 << 30

// maxShardKeyCount limits the result of FindKeysOfHottestShard.
const maxShardKeyCount = 20_000

// Keyspace maps key indexes to names. The preloaded keys come first, in the order of their popularity, then
// the hot key, then keys that are never written. Names sort in the order of their indexes.
type Keyspace struct {
	// Seed is part of every name, so that each seed puts the popular keys on other shards.
	Seed           uint64
	PreloadedCount int
}

// GetName returns a name such as "newsroom-00000012/article-0000001234-s1".
func (k Keyspace) GetName(key history.KeyIndex) string {
	return fmt.Sprintf("newsroom-%08d/article-%010d-s%d", key/keysPerNewsroom, key, k.Seed)
}

// ParseName is the inverse of GetName.
func (k Keyspace) ParseName(name string) (key history.KeyIndex, isValid bool) {
	_, suffix, _ := strings.Cut(name, "/article-")
	digits, _, _ := strings.Cut(suffix, "-")
	index, err := strconv.ParseUint(digits, 10, 32)
	return history.KeyIndex(index), err == nil && k.GetName(history.KeyIndex(index)) == name
}

// GetHotKey returns the key that a scenario's hot key writers create.
func (k Keyspace) GetHotKey() history.KeyIndex { return history.KeyIndex(k.PreloadedCount) }

// GetAbsentKey returns a key that is never written, and a distinct one for each offset.
func (k Keyspace) GetAbsentKey(offset int) history.KeyIndex {
	return history.KeyIndex(k.PreloadedCount + 1 + offset)
}

// FindKeysOfHottestShard returns those of the count keys from first that share a shard with key 0.
func (k Keyspace) FindKeysOfHottestShard(first history.KeyIndex, count, shardCount int) (keys []history.KeyIndex) {
	shard := wire.GetShard(k.GetName(0), shardCount)
	for key := first; int(key-first) < count && len(keys) < maxShardKeyCount; key++ {
		if wire.GetShard(k.GetName(key), shardCount) == shard {
			keys = append(keys, key)
		}
	}
	return keys
}

// Zipf draws ranks from 0 to count-1 with a probability proportional to (rank+1)^-exponent.
//
// The standard library needs an exponent above 1, and a table would not fit 200 million keys, so this is
// rejection-inversion sampling (Hörmann and Derflinger, 1996), which takes constant time and memory.
type Zipf struct {
	count                int
	exponent             float64
	lowerArea, upperArea float64
}

// NewZipf returns the distribution over count ranks. exponent must not be negative.
func NewZipf(count int, exponent float64) Zipf {
	zipf := Zipf{count: count, exponent: exponent}
	zipf.lowerArea = zipf.integrateWeight(1.5) - 1
	zipf.upperArea = zipf.integrateWeight(float64(count) + 0.5)
	return zipf
}

// DrawRank returns a random rank.
func (z Zipf) DrawRank(random *rand.Rand) int {
	for {
		area := z.lowerArea + random.Float64()*(z.upperArea-z.lowerArea)
		rank := min(max(int(z.invertIntegral(area)+0.5), 1), z.count) - 1
		if area >= z.integrateWeight(float64(rank)+1.5)-z.getWeight(rank) {
			return rank
		}
	}
}

// GetShare returns the probability of rank, to within 2%.
func (z Zipf) GetShare(rank int) float64 { return z.getWeight(rank) / (z.upperArea - z.lowerArea) }

func (z Zipf) getWeight(rank int) float64 { return math.Pow(float64(rank+1), -z.exponent) }

// integrateWeight returns the integral of t^-exponent from 1 to x.
func (z Zipf) integrateWeight(x float64) float64 {
	if z.exponent == 1 {
		return math.Log(x)
	}
	return math.Expm1((1-z.exponent)*math.Log(x)) / (1 - z.exponent)
}

func (z Zipf) invertIntegral(area float64) float64 {
	if z.exponent == 1 {
		return math.Exp(area)
	}
	return math.Exp(math.Log1p(area*(1-z.exponent)) / (1 - z.exponent))
}
