package report

import (
	"bytes"
	"fmt"
	"image/color"
	"maps"
	"math"
	"slices"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/font"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	_ "gonum.org/v1/plot/vg/vgimg" // Registers the format "png".
	_ "gonum.org/v1/plot/vg/vgsvg" // Registers the format "svg".
)

const (
	figureWidth = vg.Length(900)
	panelHeight = vg.Length(180)
	// heatMapExtraHeight gives each of maxHeatMapRows rows at least one pixel on a screen.
	heatMapExtraHeight = vg.Length(160)
	// legendWidth is the margin to the right of the panels.
	legendWidth = vg.Length(125)
)

// The series use the Okabe-Ito colors, which stay distinct under color blindness.
var (
	colorBlue   = color.NRGBA{0, 114, 178, 255}
	colorSky    = color.NRGBA{86, 180, 233, 255}
	colorGreen  = color.NRGBA{0, 158, 115, 255}
	colorOrange = color.NRGBA{230, 159, 0, 255}
	colorRed    = color.NRGBA{213, 94, 0, 255}
	colorPurple = color.NRGBA{204, 121, 167, 255}
	colorGray   = color.NRGBA{110, 118, 129, 255}
	colorGrid   = color.NRGBA{226, 230, 236, 255}
	colorAttack = color.NRGBA{253, 240, 232, 255}

	dashes = []vg.Length{4, 3}
)

// panel is one plot over the seconds of a run. Its legend is drawn beside it, where it hides no data.
type panel struct {
	*plot.Plot
	legend plot.Legend
}

func newPanel(timeline *Timeline, title string) *panel {
	p := &panel{plot.New(), plot.NewLegend()}
	p.Title.Text, p.Title.Padding = title, 4
	for _, style := range []*draw.TextStyle{&p.X.Label.TextStyle, &p.Y.Label.TextStyle, &p.X.Tick.Label, &p.Y.Tick.Label, &p.legend.TextStyle} {
		style.Font = font.Font{Typeface: "Liberation", Variant: "Sans", Size: 10}
	}
	p.Title.TextStyle.Font = font.Font{Typeface: "Liberation", Variant: "Sans", Size: 12}
	p.legend.Top, p.legend.Left, p.legend.ThumbnailWidth, p.legend.Padding = true, true, 16, 2
	p.X.Min, p.X.Max, p.X.Padding = 0, float64(max(1, timeline.SecondCount)), 0
	p.Y.Min, p.Y.Max, p.Y.Padding = 0, 1, 0
	p.X.Tick.Marker, p.Y.Tick.Marker = plot.TickerFunc(listRoundTicks), plot.TickerFunc(listRoundTicks)
	grid := plotter.NewGrid()
	grid.Vertical.Color, grid.Horizontal.Color = nil, colorGrid
	p.Add(attackMarker{timeline}, grid)
	return p
}

// listRoundTicks returns up to seven multiples of 1, 2 or 5 times a power of ten, from zero on.
func listRoundTicks(minimum, maximum float64) []plot.Tick {
	step := 1.0
	for index := 0; (maximum-minimum)/step > 6.5; index++ {
		step *= []float64{2, 2.5, 2}[index%3]
	}
	var ticks []plot.Tick
	for value := 0.0; value <= maximum; value += step {
		ticks = append(ticks, plot.Tick{Value: value, Label: formatNumber(value)})
	}
	return ticks
}

func listDecadeTicks(minimum, maximum float64) []plot.Tick {
	var ticks []plot.Tick
	for exponent := math.Ceil(math.Log10(minimum)); exponent <= math.Log10(maximum); exponent++ {
		ticks = append(ticks, plot.Tick{Value: math.Pow(10, exponent), Label: formatNumber(math.Pow(10, exponent))})
	}
	return ticks
}

// attackMarker shades the attack, and marks the time at which the exposure age passed the cutoff.
type attackMarker struct{ *Timeline }

// Plot implements plot.Plotter.
func (m attackMarker) Plot(canvas draw.Canvas, p *plot.Plot) {
	toX, _ := p.Transforms(&canvas)
	left, right, bottom, top := toX(m.AttackStart), toX(m.AttackEnd), canvas.Min.Y, canvas.Max.Y
	canvas.FillPolygon(colorAttack, []vg.Point{{X: left, Y: bottom}, {X: right, Y: bottom}, {X: right, Y: top}, {X: left, Y: top}})
	if passedAt := m.ExposurePassedAt; passedAt != nil && *passedAt > 0 && *passedAt < p.X.Max {
		canvas.StrokeLine2(draw.LineStyle{Color: colorGray, Width: 1, Dashes: dashes}, toX(*passedAt), bottom, toX(*passedAt), top)
	}
}

// addSeries draws one step for each second. With isZeroMissing, a zero leaves a gap.
func (p *panel) addSeries(label string, lineColor color.Color, values []float64, isZeroMissing bool) {
	style := draw.LineStyle{Color: lineColor, Width: 1.2}
	line := &plotter.Line{LineStyle: style}
	p.legend.Add(label, line)
	for second, value := range values {
		if value != 0 || !isZeroMissing {
			line.XYs = append(line.XYs, plotter.XY{X: float64(second), Y: value}, plotter.XY{X: float64(second + 1), Y: value})
		}
		if isEnd := second+1 == len(values) || isZeroMissing && values[second+1] == 0; isEnd && len(line.XYs) > 0 {
			p.Add(line)
			line = &plotter.Line{LineStyle: style}
		}
	}
}

func (p *panel) addLimit(label string, value float64) {
	line := &plotter.Line{
		XYs:       plotter.XYs{{X: p.X.Min, Y: value}, {X: p.X.Max, Y: value}},
		LineStyle: draw.LineStyle{Color: colorGray, Width: 1, Dashes: dashes},
	}
	p.Add(line)
	p.legend.Add(label, line)
}

func newLatencyPanel(timeline *Timeline) *panel {
	p := newPanel(timeline, "Latency, ms")
	p.Y.Min, p.Y.Scale, p.Y.Tick.Marker = 1, plot.LogScale{}, plot.TickerFunc(listDecadeTicks)
	p.addSeries("write p99", colorGreen, timeline.WriteP99, true)
	p.addSeries("read p99.9", colorRed, timeline.ReadP999, true)
	p.addSeries("read p99", colorOrange, timeline.ReadP99, true)
	p.addSeries("read p50", colorBlue, timeline.ReadP50, true)
	p.addLimit("read deadline", float64(readDeadline.Milliseconds()))
	p.Y.Min, p.Y.Max = p.Y.Min/1.5, p.Y.Max*1.5
	return p
}

func newMissPanel(timeline *Timeline) *panel {
	p := newPanel(timeline, "Misses a second")
	p.addSeries("writes", colorGreen, timeline.WriteMisses, false)
	p.addSeries("absent reads", colorPurple, timeline.AbsentMisses, false)
	p.addSeries("pre-cutoff reads", colorSky, timeline.PreCutoffMisses, false)
	p.addSeries("post-cutoff reads", colorRed, timeline.PostCutoffMisses, false)
	return p.addHeadroom()
}

func newFaultPanel(timeline *Timeline) *panel {
	p := newPanel(timeline, "Nodes under a fault")
	colors := []color.Color{colorRed, colorBlue, colorGreen, colorPurple, colorOrange, colorSky, colorGray}
	for index, kind := range slices.Sorted(maps.Keys(timeline.FaultedNodes)) {
		p.addSeries(string(kind), colors[index%len(colors)], timeline.FaultedNodes[kind], false)
	}
	return p.addHeadroom()
}

func newLoadRatioPanel(timeline *Timeline) *panel {
	p := newPanel(timeline, "Load ratio of the busiest unblocked node")
	p.addSeries("1 s windows", colorBlue, timeline.LoadRatio, true)
	p.addLimit("limit for 10 s", maxLoadRatio)
	return p.addHeadroom()
}

// addHeadroom keeps a line at zero or at the maximum off the border of a linear panel.
func (p *panel) addHeadroom() *panel {
	p.Y.Min, p.Y.Max = -0.04*p.Y.Max, 1.08*p.Y.Max
	return p
}

func renderTimeline(report *Report) ([]byte, error) {
	timeline := &report.Timeline
	return renderFigure("svg", [][]*panel{
		{newLatencyPanel(timeline)}, {newMissPanel(timeline)}, {newFaultPanel(timeline)}, {newLoadRatioPanel(timeline)}, {newHeatMapPanel(timeline)},
	}, heatMapExtraHeight)
}

func renderComparison(format string, left, right *Report) ([]byte, error) {
	rows := make([][]*panel, 2)
	for _, report := range []*Report{left, right} {
		latency, misses := newLatencyPanel(&report.Timeline), newMissPanel(&report.Timeline)
		latency.Title.Text = fmt.Sprintf("%s, %d nodes: latency, ms", report.Scenario, report.NodeCount)
		misses.Title.Text = fmt.Sprintf("Misses a second (%d of %d reads)", report.Traffic.AllReads.MissCount, report.Traffic.AllReads.Count)
		rows[0], rows[1] = append(rows[0], latency), append(rows[1], misses)
	}
	for _, row := range rows {
		row[0].Y.Min, row[0].Y.Max = min(row[0].Y.Min, row[1].Y.Min), max(row[0].Y.Max, row[1].Y.Max)
		row[1].Y.Min, row[1].Y.Max = row[0].Y.Min, row[0].Y.Max
	}
	return renderFigure(format, rows, 0)
}

// renderFigure aligns the panels in a grid, and draws the legend of the last panel of each row.
func renderFigure(format string, rows [][]*panel, lastRowExtraHeight vg.Length) ([]byte, error) {
	output, err := draw.NewFormattedCanvas(figureWidth, panelHeight*vg.Length(len(rows))+lastRowExtraHeight, format)
	if err != nil {
		return nil, fmt.Errorf("create a canvas of format %q: %w", format, err)
	}
	figure := draw.New(output)
	figure.SetColor(color.White)
	figure.Fill(figure.Path())
	plots := make([][]*plot.Plot, len(rows))
	for index, row := range rows {
		for _, p := range row {
			plots[index] = append(plots[index], p.Plot)
			if index == len(rows)-1 {
				p.X.Label.Text = "seconds"
			}
		}
	}
	tiles := draw.Tiles{Rows: len(rows), Cols: len(rows[0]), PadX: 16, PadY: 12, PadTop: 6, PadBottom: 6 + lastRowExtraHeight, PadLeft: 6, PadRight: legendWidth}
	for rowIndex, canvases := range plot.Align(plots, tiles, figure) {
		for columnIndex, canvas := range canvases {
			if rowIndex == len(rows)-1 {
				canvas.Min.Y -= lastRowExtraHeight
			}
			plots[rowIndex][columnIndex].Draw(canvas)
		}
		margin := canvases[len(canvases)-1]
		margin.Min.X, margin.Max.X, margin.Max.Y = figureWidth-legendWidth+10, figureWidth, margin.Max.Y-18
		rows[rowIndex][len(canvases)-1].legend.Draw(margin)
	}
	var content bytes.Buffer
	if _, err := output.WriteTo(&content); err != nil {
		return nil, fmt.Errorf("encode the figure as %s: %w", format, err)
	}
	if format == "svg" {
		// Without a fallback, a browser that lacks the font would use one with serifs. Arial has its metrics.
		return bytes.ReplaceAll(content.Bytes(), []byte("font-family:Liberation Sans;"), []byte("font-family:Liberation Sans,Arial,sans-serif;")), nil
	}
	return content.Bytes(), nil
}
