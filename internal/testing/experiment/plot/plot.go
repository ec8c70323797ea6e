// Package plot draws the line charts of the experiments as SVG. It exists because the experiments are
// commands of the shipped binary, and a plotting library would add its fonts and rasteriser to that.
package plot

import (
	"fmt"
	"html"
	"os"
	"strings"
)

// The layout of one chart, in pixels.
const (
	width, height                      = 860, 300
	frameLeft, frameRight              = 70, 660
	frameTop, frameBottom              = 36, 252
	legendLeft, legendRowHeight        = frameRight + 14, 20
	gridColor, textColor, guideColor   = "#e2e2e2", "#222222", "#666666"
	legendSampleWidth, pointMarkRadius = 20, 3
)

// seriesColors is the Okabe-Ito palette, which readers with colour-vision deficiency can distinguish.
var seriesColors = []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#000000"}

// Point is one sample. A point that its axes cannot show, such as NaN, interrupts the line.
type Point struct{ X, Y float64 }

// Series is one line with its entry in the legend.
type Series struct {
	Name     string
	Points   []Point
	HasMarks bool
	IsDashed bool
}

// Chart is one set of axes.
type Chart struct {
	Title  string
	X, Y   Axis
	Series []Series
}

// Render returns an SVG document with the charts in one column.
func Render(charts ...Chart) []byte {
	var svg strings.Builder
	fmt.Fprintf(&svg, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %[1]d %[2]d" width="%[1]d" height="%[2]d" font-family="sans-serif" font-size="12" fill="%s">`+"\n",
		width, height*len(charts), textColor)
	svg.WriteString(`<rect width="100%" height="100%" fill="white"/>` + "\n")
	for index, chart := range charts {
		fmt.Fprintf(&svg, `<g transform="translate(0 %d)">`+"\n", index*height)
		chart.draw(&svg)
		svg.WriteString("</g>\n")
	}
	svg.WriteString("</svg>\n")
	return []byte(svg.String())
}

// WriteFile renders the charts into the file at path.
func WriteFile(path string, charts ...Chart) error {
	return os.WriteFile(path, Render(charts...), 0o644)
}

func drawText(svg *strings.Builder, x, y float64, attributes, text string) {
	fmt.Fprintf(svg, `<text x="%.1f" y="%.1f" %s>%s</text>`+"\n", x, y, attributes, html.EscapeString(text))
}

func drawLine(svg *strings.Builder, x1, y1, x2, y2 float64, attributes string) {
	fmt.Fprintf(svg, `<path d="M%.1f %.1fL%.1f %.1f" %s/>`+"\n", x1, y1, x2, y2, attributes)
}

func (c Chart) draw(svg *strings.Builder) {
	var xValues, yValues []float64
	for _, series := range c.Series {
		for _, point := range series.Points {
			xValues, yValues = append(xValues, point.X), append(yValues, point.Y)
		}
	}
	x, y := newScale(c.X, xValues, frameLeft, frameRight), newScale(c.Y, append(yValues, 0), frameBottom, frameTop)
	const grid, guide = `stroke="` + gridColor + `"`, `stroke="` + guideColor + `" stroke-dasharray="2 3"`
	drawText(svg, frameLeft, frameTop-16, `font-size="14" font-weight="bold"`, c.Title)
	drawText(svg, (frameLeft+frameRight)/2, frameBottom+36, `text-anchor="middle"`, c.X.Label)
	drawText(svg, -(frameTop+frameBottom)/2, 16, `text-anchor="middle" transform="rotate(-90)"`, c.Y.Label)
	for _, tick := range x.ticks {
		drawLine(svg, x.project(tick), frameTop, x.project(tick), frameBottom, grid)
		drawText(svg, x.project(tick), frameBottom+16, `text-anchor="middle"`, formatTick(tick))
	}
	for _, tick := range y.ticks {
		drawLine(svg, frameLeft, y.project(tick), frameRight, y.project(tick), grid)
		drawText(svg, frameLeft-6, y.project(tick)+4, `text-anchor="end"`, formatTick(tick))
	}
	for _, g := range c.X.Guides {
		drawLine(svg, x.project(g.Value), frameTop, x.project(g.Value), frameBottom, guide)
		drawText(svg, x.project(g.Value)-4, frameTop+12, `text-anchor="end" fill="`+guideColor+`"`, g.Label)
	}
	for _, g := range c.Y.Guides {
		drawLine(svg, frameLeft, y.project(g.Value), frameRight, y.project(g.Value), guide)
		drawText(svg, frameRight-4, y.project(g.Value)-4, `text-anchor="end" fill="`+guideColor+`"`, g.Label)
	}
	for index, series := range c.Series {
		series.draw(svg, index, x, y)
	}
}

func (s Series) draw(svg *strings.Builder, index int, x, y scale) {
	color := seriesColors[index%len(seriesColors)]
	stroke := `fill="none" stroke-width="1.8" stroke-linejoin="round" stroke="` + color + `"`
	if s.IsDashed {
		stroke += ` stroke-dasharray="6 4"`
	}
	var path strings.Builder
	command := 'M'
	for _, point := range s.Points {
		if !x.canShow(point.X) || !y.canShow(point.Y) {
			command = 'M'
			continue
		}
		fmt.Fprintf(&path, "%c%.1f %.1f", command, x.project(point.X), y.project(point.Y))
		command = 'L'
		if s.HasMarks {
			fmt.Fprintf(svg, `<circle cx="%.1f" cy="%.1f" r="%d" fill="%s"/>`+"\n", x.project(point.X), y.project(point.Y), pointMarkRadius, color)
		}
	}
	fmt.Fprintf(svg, `<path d="%s" %s/>`+"\n", &path, stroke)
	row := float64(frameTop + 8 + index*legendRowHeight)
	drawLine(svg, legendLeft, row, legendLeft+legendSampleWidth, row, stroke)
	drawText(svg, legendLeft+legendSampleWidth+6, row+4, "", s.Name)
}
