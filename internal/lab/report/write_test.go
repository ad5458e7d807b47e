package report

import (
	"encoding/json"
	"flag"
	"image/png"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
)

var (
	exampleDirectory = flag.String("example-directory", "", "keep the synthetic report and comparison in this directory")
	exampleNodeCount = flag.Int("example-nodes", testNodeCount, "node count of the synthetic report")
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestWriteProducesSelfContainedFiles(t *testing.T) {
	directory := *exampleDirectory
	if directory == "" {
		directory = filepath.Join(t.TempDir(), "new")
	}
	random := rand.New(rand.NewPCG(1, 1))
	input := buildInput(*exampleNodeCount, func(node, second int, rates *Sample) {
		rates.Counters.PeerRequests = uint64(60 + random.IntN(100) + (node+second/5*7)%17/16*250)
	})
	input.Measurements = []Measurement{{Name: "<script>", Value: math.NaN()}}
	editReads(&input, 0, 2, getInterval(attackStart, attackStart+2), setLatency(120*time.Millisecond))
	editReads(&input, 30, 32, getInterval(attackStart, 17), setError)
	report := Evaluate(input)
	requireNoError(t, Write(directory, report))

	decoded, err := Read(directory)
	requireNoError(t, err)
	if difference := cmp.Diff(report, decoded); difference != "" {
		t.Errorf("Read (-written +read):\n%s", difference)
	}
	content, err := os.ReadFile(filepath.Join(directory, htmlFileName))
	requireNoError(t, err)
	page := string(content)
	for _, expected := range []string{`<img src="data:image/svg`, "&lt;script&gt;", report.Gates[len(report.Gates)-1].Measured} {
		if !strings.Contains(page, expected) {
			t.Errorf("the page lacks %q", expected)
		}
	}
	if strings.Contains(page, "://") || strings.Contains(page, "<script") {
		t.Error("the page contains a URL or a script")
	}

	convertToControl(&input)
	control := Evaluate(input)
	requireNoError(t, WriteComparison(filepath.Join(directory, "comparison.svg"), report, control))
	requireNoError(t, WriteComparison(filepath.Join(directory, "comparison.png"), report, control))
	figure, err := os.ReadFile(filepath.Join(directory, "comparison.png"))
	requireNoError(t, err)
	_, err = png.Decode(strings.NewReader(string(figure)))
	requireNoError(t, err)
	if err := WriteComparison(filepath.Join(directory, "comparison.gif"), report, control); err == nil {
		t.Error("WriteComparison accepted the extension .gif")
	}
}

func TestDegenerateInputIsWrittenAndDoesNotPass(t *testing.T) {
	wrongTime := buildInput(testNodeCount, nil)
	wrongTime.Operations[0].Scheduled = 1
	onlyCorrupt := Input{IsControl: true, Operations: []history.Operation{{Outcome: history.OutcomeCorrupt}}}
	for name, input := range map[string]Input{"empty": {}, "wrong timestamp": wrongTime, "one corrupt read": onlyCorrupt} {
		report := Evaluate(input)
		if err := Write(t.TempDir(), report); err != nil || report.IsPassed() {
			t.Errorf("%s: status %s, Write returned %v", name, report.Status, err)
		}
	}
}

func TestHeatMapKeepsOneBusyNodeAmongThousands(t *testing.T) {
	input := Input{Baseline: getInterval(0, runEnd), Samples: buildSamples(4096, overloadNode(4000, 7, 8, 1960))}
	rows := Evaluate(input).Timeline.HeatMap.Rows
	if len(rows) != maxHeatMapRows || rows[4000/16][7] != 998 || slices.Max(rows[4000/16-1]) != 100 {
		t.Errorf("%d rows, row of node 4000 is %v; expected %d rows, and 998%% in second 7", len(rows), rows[4000/16], maxHeatMapRows)
	}
}

func TestInputSurvivesJSON(t *testing.T) {
	input := buildInput(testNodeCount, nil)
	encoded, err := json.Marshal(input)
	requireNoError(t, err)
	var decoded Input
	requireNoError(t, json.Unmarshal(encoded, &decoded))
	input.Operations = nil
	if difference := cmp.Diff(input, decoded); difference != "" {
		t.Errorf("Input (-encoded +decoded):\n%s", difference)
	}
}
