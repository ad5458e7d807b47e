package report

import (
	"fmt"
	"image"
	"image/color"
	"math"
	"slices"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg/draw"
)

// heatMapPixelsPerPoint makes the raster finer than the screen, because a browser blurs one that it enlarges.
const heatMapPixelsPerPoint = 2

// heatMapBands maps a load, in percent of the mean, to the color of the first band that contains it.
var heatMapBands = []struct {
	label      string
	maxPercent int
	color      color.Color
}{
	{"down or no sample", cellUnsampled, color.White},
	{"blocked", cellBlocked, color.NRGBA{40, 44, 52, 255}},
	{"up to 0.5", 50, color.NRGBA{222, 235, 247, 255}},
	{"up to 1", 100, color.NRGBA{189, 215, 238, 255}},
	{"up to 1.5", 150, color.NRGBA{140, 184, 222, 255}},
	{"up to 2", 200, color.NRGBA{74, 141, 196, 255}},
	{"up to 3", 300, color.NRGBA{250, 214, 90, 255}},
	{"up to 4", 400, color.NRGBA{240, 140, 30, 255}},
	{"over 4", math.MaxInt, color.NRGBA{190, 20, 30, 255}},
}

func newHeatMapPanel(timeline *Timeline) *panel {
	heatMap := timeline.HeatMap
	p := newPanel(timeline, "Requests of each node over the mean")
	if len(heatMap.Rows) == 0 || len(heatMap.Rows[0]) == 0 {
		return p
	}
	if heatMap.NodeCount > len(heatMap.Rows) {
		p.Title.Text += fmt.Sprintf(" (a row is the busiest of up to %d nodes)", (heatMap.NodeCount+len(heatMap.Rows)-1)/len(heatMap.Rows))
	}
	for _, band := range slices.Backward(heatMapBands) {
		p.legend.Add(band.label, &plotter.Polygon{Color: band.color, LineStyle: plotter.DefaultGridLineStyle})
	}
	p.Y.Max, p.Y.Label.Text = float64(heatMap.NodeCount), "nodes, in order of ID"
	p.Add(heatMapRaster(heatMap.Rows))
	return p
}

// heatMapRaster fills a panel with one image. plotter.HeatMap would emit an SVG element for each cell.
type heatMapRaster [][]int

// Plot implements plot.Plotter. The image has the aspect ratio of the canvas, since SVG does not stretch it.
func (rows heatMapRaster) Plot(canvas draw.Canvas, _ *plot.Plot) {
	var palette color.Palette
	for _, band := range heatMapBands {
		palette = append(palette, band.color)
	}
	size := canvas.Size().Scale(heatMapPixelsPerPoint)
	width, height := int(size.X), int(size.Y)
	raster := image.NewPaletted(image.Rect(0, 0, width, height), palette)
	for y := range height {
		row := rows[(height-1-y)*len(rows)/height]
		for x := range width {
			bandIndex := uint8(0)
			for row[x*len(row)/width] > heatMapBands[bandIndex].maxPercent {
				bandIndex++
			}
			raster.SetColorIndex(x, y, bandIndex)
		}
	}
	canvas.DrawImage(canvas.Rectangle, raster)
}
