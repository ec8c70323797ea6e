// Package plot draws the line charts of the experiments as SVG, with gonum/plot.
package plot

import (
	"bytes"
	"fmt"
	"image/color"
	"io"
	"math"
	"os"
	"slices"

	gonumplot "gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgsvg"
)

// The layout of one chart, in points.
const width, height, legendWidth = 720, 250, 170

// Point is one sample. A point that its axes cannot show, such as NaN, interrupts the line.
type Point = plotter.XY

// Series is one line with its entry in the legend.
type Series struct {
	Name     string
	Points   []Point
	HasMarks bool
	IsDashed bool
}

// Axis describes one dimension. Its range covers the points and the guides; a linear Y axis includes 0.
type Axis struct {
	Label         string
	IsLogarithmic bool
	Guides        []Guide
}

// Guide is a labelled line across the chart, such as a target or the time of an event.
type Guide struct {
	Value float64
	Label string
}

// Chart is one set of axes.
type Chart struct {
	Title  string
	X, Y   Axis
	Series []Series
}

// Write writes an SVG document with the charts in one column.
func Write(output io.Writer, charts ...Chart) error {
	document := vgsvg.New(width, height*vg.Length(len(charts)))
	canvas := draw.New(document)
	canvas.SetColor(color.White)
	canvas.Fill(canvas.Path())
	for index, chart := range charts {
		if err := chart.draw(draw.Tiles{Rows: len(charts), Cols: 1, PadY: 12}.At(canvas, 0, index)); err != nil {
			return fmt.Errorf("chart %q: %w", chart.Title, err)
		}
	}
	_, err := document.WriteTo(output)
	return err
}

// WriteFile writes the charts to the file at path.
func WriteFile(path string, charts ...Chart) error {
	var document bytes.Buffer
	if err := Write(&document, charts...); err != nil {
		return err
	}
	return os.WriteFile(path, document.Bytes(), 0o644)
}

func (c Chart) draw(canvas draw.Canvas) error {
	figure, legend := gonumplot.New(), gonumplot.NewLegend()
	figure.Title.Text, legend.Top, legend.Left, legend.Padding = c.Title, true, true, 4
	figure.Add(plotter.NewGrid())
	for index, series := range c.Series {
		style := draw.LineStyle{Color: plotutil.DarkColors[index%len(plotutil.DarkColors)], Width: 1.4}
		if series.IsDashed {
			style.Dashes = plotutil.Dashes(1)
		}
		legend.Add(series.Name, &plotter.Line{LineStyle: style})
		for _, points := range c.splitAtGaps(series.Points) {
			figure.Add(&plotter.Line{XYs: points, LineStyle: style})
			if series.HasMarks {
				figure.Add(&plotter.Scatter{XYs: points, GlyphStyle: draw.GlyphStyle{Color: style.Color, Radius: 2, Shape: draw.CircleGlyph{}}})
			}
		}
	}
	if !c.Y.IsLogarithmic {
		figure.Y.Min = min(figure.Y.Min, 0)
	}
	c.X.configure(&figure.X)
	c.Y.configure(&figure.Y)
	var guides plotter.XYLabels
	addGuide := func(label string, start, end Point) {
		figure.Add(&plotter.Line{XYs: []Point{start, end}, LineStyle: draw.LineStyle{Color: color.Black, Width: 1, Dashes: plotutil.Dashes(2)}})
		guides.XYs, guides.Labels = append(guides.XYs, start), append(guides.Labels, label)
	}
	for _, guide := range c.X.Guides {
		addGuide(guide.Label, Point{X: guide.Value, Y: figure.Y.Max}, Point{X: guide.Value, Y: figure.Y.Min})
	}
	for _, guide := range c.Y.Guides {
		addGuide(guide.Label, Point{X: figure.X.Min, Y: guide.Value}, Point{X: figure.X.Max, Y: guide.Value})
	}
	labels, err := plotter.NewLabels(guides)
	if err != nil {
		return err
	}
	figure.Add(labels)
	figure.Draw(draw.Crop(canvas, 0, -legendWidth, 0, 0))
	legend.Draw(draw.Crop(canvas, width-legendWidth+10, 0, 0, -20))
	return nil
}

// splitAtGaps returns the runs of consecutive points that the axes can show.
func (c Chart) splitAtGaps(points []Point) (runs [][]Point) {
	for len(points) > 0 {
		end := slices.IndexFunc(points, func(point Point) bool { return !c.X.canShow(point.X) || !c.Y.canShow(point.Y) })
		if end < 0 {
			return append(runs, points)
		}
		runs, points = append(runs, points[:end]), points[end+1:]
	}
	return runs
}

func (a Axis) canShow(value float64) bool {
	return plotter.CheckFloats(value) == nil && (value > 0 || !a.IsLogarithmic)
}

// configure applies a to an axis whose range covers the points.
func (a Axis) configure(axis *gonumplot.Axis) {
	axis.Label.Text = a.Label
	for _, guide := range a.Guides {
		axis.Min, axis.Max = min(axis.Min, guide.Value), max(axis.Max, guide.Value)
	}
	if axis.Min > axis.Max {
		axis.Min, axis.Max = 1, 1
	}
	if a.IsLogarithmic {
		// Only powers of ten have labels.
		axis.Min, axis.Max = math.Pow(10, math.Floor(math.Log10(axis.Min))), math.Pow(10, math.Floor(math.Log10(axis.Max))+1)
		axis.Scale, axis.Tick.Marker = gonumplot.LogScale{}, gonumplot.LogTicks{Prec: -1}
	}
}
