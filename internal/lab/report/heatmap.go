package report

import (
	"fmt"
	"image"
	"image/color"
	"math"

	"gonum.org/v1/plot/plotter"
)

// The raster is larger than its place in the figure, because a browser would blur a small one.
const heatMapPixelWidth, heatMapPixelHeight = 1200, 512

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
	var palette color.Palette
	for _, band := range heatMapBands {
		palette = append(palette, band.color)
	}
	for index := range heatMapBands {
		band := heatMapBands[len(heatMapBands)-1-index]
		p.legend.Add(band.label, &plotter.Polygon{Color: band.color, LineStyle: plotter.DefaultGridLineStyle})
	}
	raster := image.NewPaletted(image.Rect(0, 0, heatMapPixelWidth, heatMapPixelHeight), palette)
	for y := range heatMapPixelHeight {
		row := heatMap.Rows[(heatMapPixelHeight-1-y)*len(heatMap.Rows)/heatMapPixelHeight]
		for x := range heatMapPixelWidth {
			bandIndex := uint8(0)
			for row[x*len(row)/heatMapPixelWidth] > heatMapBands[bandIndex].maxPercent {
				bandIndex++
			}
			raster.SetColorIndex(x, y, bandIndex)
		}
	}
	p.Add(plotter.NewImage(raster, 0, 0, p.X.Max, float64(heatMap.NodeCount)))
	return p
}
