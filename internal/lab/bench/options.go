package bench

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// maxKeyCount leaves room in a history.KeyIndex for as many absent keys.
const maxKeyCount = 1 << 30

// Options describe one run.
type Options struct {
	// Seed draws the key names and the load.
	Seed      uint64 `json:"seed"`
	KeyCount  int    `json:"key_count"`
	ValueSize int    `json:"value_size"`
	// ZipfExponent is zero for uniform keys.
	ZipfExponent float64 `json:"zipf_exponent"`
	Mix          Mix     `json:"mix"`
	// Rate is in operations a second. If it is zero, the rate is LoadFactor times the peak throughput of a
	// saturation search, each of whose probes lasts ProbeDuration.
	Rate          float64       `json:"rate"`
	LoadFactor    float64       `json:"load_factor"`
	ProbeDuration time.Duration `json:"probe_duration_ns"`
	WarmUp        time.Duration `json:"warm_up_ns"`
	Duration      time.Duration `json:"duration_ns"`
	// Concurrency bounds the operations in progress. Further arrivals wait, which counts as latency.
	Concurrency int `json:"concurrency"`
	// Timeout applies to one operation, from its call.
	Timeout time.Duration `json:"timeout_ns"`
	// LeaderPause is how long the leader is stopped, from a quarter of Duration on.
	LeaderPause time.Duration `json:"leader_pause_ns"`
	// IsIdle sends no load after the preload.
	IsIdle bool `json:"is_idle"`
}

// Validate returns an error that names every invalid option.
func (o Options) Validate() error {
	var errs []error
	require := func(isValid bool, format string, arguments ...any) {
		if !isValid {
			errs = append(errs, fmt.Errorf(format, arguments...))
		}
	}
	require(o.KeyCount <= maxKeyCount && (o.KeyCount > 0 || o.KeyCount == 0 && o.IsIdle),
		"the key count is %d, and must be 1 to %d, or 0 in an idle run", o.KeyCount, maxKeyCount)
	require(o.ValueSize >= history.MinValueSize && o.ValueSize <= wire.MaxValueSize,
		"the value size is %d, and must be %d to %d", o.ValueSize, history.MinValueSize, wire.MaxValueSize)
	require(isFiniteAndNonNegative(o.ZipfExponent), "the Zipf exponent is %v, and must be finite and at least 0", o.ZipfExponent)
	require(o.Mix.getTotalWeight() > 0, "the mix has no operation with a positive weight")
	require(o.Rate == 0 || o.Rate >= 1 && o.Rate <= maxRate, "the rate is %v, and must be 0, or 1 to %d", o.Rate, maxRate)
	require(o.LoadFactor >= 0.01 && o.LoadFactor <= 10, "the load factor is %v, and must be 0.01 to 10", o.LoadFactor)
	require(o.ProbeDuration > 0, "the probe duration is %v, and must be positive", o.ProbeDuration)
	require(o.WarmUp >= 0, "the warm-up is %v, and must not be negative", o.WarmUp)
	require(o.Duration > 0, "the duration is %v, and must be positive", o.Duration)
	require(o.Concurrency > 0, "the concurrency is %d, and must be positive", o.Concurrency)
	require(o.Timeout > 0, "the timeout is %v, and must be positive", o.Timeout)
	if o.LeaderPause != 0 {
		require(o.LeaderPause > 0 && o.LeaderPause <= o.Duration/2,
			"the leader pause is %v, and must be positive and at most half of the duration %v", o.LeaderPause, o.Duration)
		require(!o.IsIdle, "an idle run cannot have a leader pause")
		require(o.Rate > 0 || o.LoadFactor < 1,
			"a leader pause needs a fixed rate or a load factor below 1, not %v: the backlog would dominate the latency", o.LoadFactor)
	}
	return errors.Join(errs...)
}

func isFiniteAndNonNegative(number float64) bool { return number >= 0 && !math.IsInf(number, 1) }

type operationType int

const (
	typeGet operationType = iota
	typeAbsentGet
	typeHead
	typePut
	typeConditionalPut
	typeDelete
	operationTypeCount
)

var operationTypeNames = [operationTypeCount]string{"get", "absent", "head", "put", "conditional", "delete"}

// Mix holds the relative weight of each operation type. Its text form is like "get=30,put=1".
type Mix [operationTypeCount]float64

// UnmarshalText parses the text form. A name without a weight has the weight 1.
func (m *Mix) UnmarshalText(text []byte) error {
	*m = Mix{}
	for item := range strings.SplitSeq(string(text), ",") {
		name, weightText, hasWeight := strings.Cut(item, "=")
		index := slices.Index(operationTypeNames[:], name)
		if index < 0 {
			return fmt.Errorf("the operation %q is not one of %s", name, strings.Join(operationTypeNames[:], ", "))
		}
		if !hasWeight {
			weightText = "1"
		}
		weight, err := strconv.ParseFloat(weightText, 64)
		if err != nil || !isFiniteAndNonNegative(weight) {
			return fmt.Errorf("the weight of %s is %q, and must be a number of at least 0", name, weightText)
		}
		m[index] += weight
	}
	return nil
}

// MarshalText returns the text form.
func (m Mix) MarshalText() ([]byte, error) { return []byte(m.String()), nil }

func (m Mix) String() string {
	var items []string
	for index, weight := range m {
		if weight > 0 {
			items = append(items, fmt.Sprintf("%s=%g", operationTypeNames[index], weight))
		}
	}
	return strings.Join(items, ",")
}

func (m Mix) getTotalWeight() (total float64) {
	for _, weight := range m {
		total += weight
	}
	return total
}

func (m Mix) drawType(random *rand.Rand) (drawn operationType) {
	remainder := random.Float64() * m.getTotalWeight()
	for index, weight := range m {
		if weight > 0 && remainder >= 0 {
			drawn, remainder = operationType(index), remainder-weight
		}
	}
	return drawn
}
