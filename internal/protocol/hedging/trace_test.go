package hedging

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

var shouldUpdateTraces = flag.Bool("update", false, "rewrite the results in testdata/traces.txt")

// sdk/js/test/traces.test.ts runs the same file with an equal driver.
func TestTraces(t *testing.T) {
	const path = "testdata/traces.txt"
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	blocks := strings.Split(strings.TrimSpace(string(content)), "\n\n")
	for index := 1; index < len(blocks); index++ {
		script, _, _ := strings.Cut(blocks[index], "\n>")
		result := script + runTrace(script)
		if result != blocks[index] && !*shouldUpdateTraces {
			t.Errorf("got\n%s\nexpected\n%s", result, blocks[index])
		}
		blocks[index] = result
	}
	if *shouldUpdateTraces {
		if err := os.WriteFile(path, []byte(strings.Join(blocks, "\n\n")+"\n"), 0o644); err != nil {
			t.Fatal(err)
		}
	}
}

// traceSource is a linear congruential generator, which makes rand.Float64 return its state over 2^32.
type traceSource uint32

func (s *traceSource) Uint64() uint64 {
	*s = *s*1664525 + 1013904223
	return uint64(*s) << 21
}

type traceResponse struct {
	kind     string
	delay    time.Duration
	argument int
}

type traceRun struct {
	now       time.Duration
	events    []event
	selector  *Selector
	class     Class
	responses []traceResponse
	zoneCount int
	results   []string
}

type traceCall struct {
	*traceRun
	policy             Call
	downloads          Downloads
	sentResponses      []traceResponse
	deadline, lateness time.Duration
	index, timerCount  int
	isFinished         bool
}

// parseNumbers returns count numbers, with zero for each that is missing.
func parseNumbers(fields []string, count int) []int {
	numbers := make([]int, count)
	for index, field := range fields {
		numbers[index], _ = strconv.Atoi(field)
	}
	return numbers
}

func toDuration(milliseconds int) time.Duration { return time.Duration(milliseconds) * millisecond }

func runTrace(script string) string {
	run := new(traceRun)
	for line := range strings.Lines(script) {
		switch fields := strings.Fields(line); fields[0] {
		case "client":
			run.createClient(fields[1], parseNumbers(fields[2:], 2))
		case "calls":
			numbers := parseNumbers(fields[1:], 6)
			for index := range numbers[1] {
				run.scheduleEvent(toDuration(numbers[0]+index*numbers[2]), func() { run.startCall(toDuration(numbers[3]), numbers[4], toDuration(numbers[5])) })
			}
		case "responses":
			for _, field := range fields[1:] {
				text, count, _ := strings.Cut(field, "*")
				parts := strings.Split(text, ":")
				numbers := parseNumbers(parts[1:], 2)
				response := traceResponse{parts[0], toDuration(numbers[0]), numbers[1]}
				run.responses = append(run.responses, slices.Repeat([]traceResponse{response}, cmp.Or(parseNumbers([]string{count}, 1)[0], 1))...)
			}
		}
	}
	for len(run.events) > 0 {
		next := run.events[0]
		run.now, run.events = next.at, run.events[1:]
		next.run()
	}
	return strings.Join(run.results, "")
}

func (r *traceRun) createClient(className string, counts []int) {
	nodes, nodesByZone := make([]string, counts[0]), make([][]string, counts[1])
	for index := range nodes {
		nodes[index] = fmt.Sprintf("n%02d", index)
		nodesByZone[index%counts[1]] = append(nodesByZone[index%counts[1]], nodes[index])
	}
	r.selector, r.zoneCount = NewSelector(nodes, rand.New(new(traceSource))), counts[1]
	r.selector.SetNodes(nodes, nodesByZone)
	if r.class = NewReadClass(); className == "write" {
		r.class = NewWriteClass()
	}
}

// scheduleEvent keeps the events of one time in their order.
func (r *traceRun) scheduleEvent(at time.Duration, run func()) {
	index, _ := slices.BinarySearchFunc(r.events, at+1, func(other event, at time.Duration) int { return cmp.Compare(other.at, at) })
	r.events = slices.Insert(r.events, index, event{at, run})
}

func (r *traceRun) startCall(timeout time.Duration, bodySize int, lateness time.Duration) {
	call := &traceCall{traceRun: r, policy: NewCall(r.selector, &r.class, bodySize, r.now), deadline: r.now + timeout, lateness: lateness, index: len(r.results)}
	r.results = append(r.results, fmt.Sprintf("\n> at %d:", r.now.Milliseconds()))
	call.policy.SetWakeHandler(func() { call.scheduleWake(r.now) })
	call.wakeCall()
}

func (c *traceCall) logEvent(text string) {
	c.results[c.index] += fmt.Sprintf(" %d %s;", (c.now - c.policy.createdAt).Milliseconds(), text)
}

func (c *traceCall) scheduleWake(at time.Duration) {
	c.timerCount++
	timerNumber := c.timerCount
	c.scheduleEvent(min(at, c.deadline), func() {
		if timerNumber == c.timerCount {
			c.wakeCall()
		}
	})
}

func (c *traceCall) finishCall(outcome string) {
	c.logEvent(outcome)
	c.policy.Finish(c.now)
	c.isFinished = true
}

func (c *traceCall) wakeCall() {
	if !c.isFinished && c.now >= c.deadline {
		c.finishCall("timeout")
	}
	if c.isFinished {
		return
	}
	c.policy.ReviewDownloads(&c.downloads, c.deadline, c.now)
	for node, isDue := c.policy.StartAttempt(c.now); isDue; node, isDue = c.policy.StartAttempt(c.now) {
		c.sendAttempt(len(c.sentResponses), node)
	}
	probedIndexes, abortedIndexes := c.policy.ReviewUploads(c.now)
	for _, index := range probedIndexes {
		if response := c.sentResponses[index]; response.kind == "upload" {
			c.policy.RecordProbeAnswer(index, response.argument, c.now)
		}
	}
	for _, index := range abortedIndexes {
		c.logEvent("abort " + c.policy.attempts[index].node)
	}
	// The margin hides the rounding of each language.
	wakeAt := toDuration(int(math.Ceil(float64(c.policy.GetWakeTime(c.now))/float64(millisecond) - 0.01)))
	c.scheduleWake(max(wakeAt, c.now+millisecond) + c.lateness)
}

func (c *traceCall) sendAttempt(index int, node string) {
	response := c.responses[0]
	if c.sentResponses = append(c.sentResponses, response); len(c.responses) > 1 {
		c.responses = c.responses[1:]
	}
	c.logEvent(strings.TrimSpace(string(c.policy.GetKind(index)) + " " + node))
	switch response.kind {
	case "silence":
	case "download":
		for count := 1; count < response.argument; count++ {
			c.scheduleEvent(c.now+time.Duration(count)*response.delay, func() { c.receivePacket(index, count) })
		}
		c.scheduleEvent(c.now+time.Duration(response.argument)*response.delay, func() { c.receiveResponse(index) })
	default:
		c.scheduleEvent(c.now+response.delay, func() { c.receiveResponse(index) })
	}
}

func (c *traceCall) receivePacket(index, count int) {
	const packetSize = 1400
	if c.isFinished || c.policy.attempts[index].isFailed {
		return
	}
	isKept, hasNewRate := c.downloads.RecordProgress(index, count*packetSize, c.sentResponses[index].argument*packetSize, c.now)
	if !isKept {
		c.policy.RecordAbort(index, c.now)
		c.logEvent("abort " + c.policy.attempts[index].node)
	}
	if hasNewRate {
		c.wakeCall()
	}
}

func (c *traceCall) receiveResponse(index int) {
	response, sent := c.sentResponses[index], c.policy.attempts[index]
	isAnswer := slices.Contains([]string{"answer", "download", "upload"}, response.kind)
	switch {
	case sent.isFailed:
	case c.isFinished && isAnswer:
		c.selector.RecordLateAnswer(sent.node, &c.class, sent.startedAt, c.now)
	case c.isFinished && response.kind != "reset" && response.kind != "alert":
		c.selector.RecordLateContact(sent.node, &c.class, c.now)
	case c.isFinished:
	case isAnswer:
		c.policy.RecordAnswer(index, c.now)
		if node, isDue := c.selector.StartZoneProbe(&c.class, c.now); isDue {
			c.logEvent("probe " + node)
			c.selector.RecordRoundTrip(node, toDuration(30*(parseNumbers([]string{node[1:]}, 1)[0]%c.zoneCount+1)), c.now)
		}
		c.finishCall("answer")
	case response.kind == "decline":
		c.policy.RecordDecline(index, c.now)
	case response.kind == "error":
		c.policy.RecordError(index, c.now, response.argument)
	case response.kind == "refusal":
		c.policy.RecordRefusal(index, c.now, time.Second)
	case response.kind == "overload":
		c.policy.RecordClusterOverload(index, c.now, time.Second)
	case response.kind == "alert":
		c.policy.RecordOverloadAlert(index, c.now)
	case response.kind == "reset":
		c.policy.RecordConnectionFailure(index, c.now)
	default:
		panic("unknown response kind " + response.kind)
	}
	c.wakeCall()
}
