package plot

import (
	"math"
	"strconv"
)

// maxIntervalCount bounds the intervals between the ticks of an axis, before its ends are rounded.
const maxIntervalCount = 8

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

// scale maps the values of an axis to pixels. low and high are exponents on a logarithmic axis.
type scale struct {
	Axis
	low, high, firstPixel, lastPixel float64
	ticks                            []float64
}

func newScale(axis Axis, values []float64, firstPixel, lastPixel float64) scale {
	s := scale{Axis: axis, low: math.Inf(1), high: math.Inf(-1), firstPixel: firstPixel, lastPixel: lastPixel}
	for _, guide := range axis.Guides {
		values = append(values, guide.Value)
	}
	for _, value := range values {
		if s.canShow(value) {
			s.low, s.high = min(s.low, s.transform(value)), max(s.high, s.transform(value))
		}
	}
	if s.low > s.high {
		s.low = 0
	}
	if s.low >= s.high {
		s.high = s.low + max(math.Abs(s.low), 1)
	}
	step := computeStep((s.high - s.low) / maxIntervalCount)
	if s.IsLogarithmic {
		step = max(step, 1)
	}
	first, last := math.Floor(s.low/step), math.Ceil(s.high/step)
	s.low, s.high = first*step, last*step
	for index := range int(last-first) + 1 {
		tick := (first + float64(index)) * step
		if s.IsLogarithmic {
			tick = math.Pow(10, tick)
		}
		s.ticks = append(s.ticks, tick)
	}
	return s
}

// computeStep rounds up to 1, 2 or 5 times a power of ten.
func computeStep(minStep float64) float64 {
	magnitude := math.Pow(10, math.Floor(math.Log10(minStep)))
	for _, factor := range []float64{1, 2, 5} {
		if factor*magnitude >= minStep {
			return factor * magnitude
		}
	}
	return 10 * magnitude
}

func (s scale) transform(value float64) float64 {
	if s.IsLogarithmic {
		return math.Log10(value)
	}
	return value
}

func (s scale) canShow(value float64) bool {
	position := s.transform(value)
	return !math.IsNaN(position) && !math.IsInf(position, 0)
}

func (s scale) project(value float64) float64 {
	return s.firstPixel + (s.transform(value)-s.low)/(s.high-s.low)*(s.lastPixel-s.firstPixel)
}

func formatTick(value float64) string { return strconv.FormatFloat(value, 'g', 6, 64) }
