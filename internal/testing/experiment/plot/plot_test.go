package plot

import (
	"encoding/xml"
	"math"
	"slices"
	"strings"
	"testing"
)

func TestTicksCoverTheValues(t *testing.T) {
	for name, test := range map[string]struct {
		axis     Axis
		values   []float64
		expected string
	}{
		"linear":      {Axis{}, []float64{3, 37}, "0 5 10 15 20 25 30 35 40"},
		"guide":       {Axis{Guides: []Guide{{Value: 1.5}}}, []float64{0, 1}, "0 0.2 0.4 0.6 0.8 1 1.2 1.4 1.6"},
		"logarithmic": {Axis{IsLogarithmic: true}, []float64{0, 0.5, 120}, "0.1 1 10 100 1000"},
		"no value":    {Axis{}, []float64{math.NaN()}, "0 0.2 0.4 0.6 0.8 1"},
	} {
		var labels []string
		for _, tick := range newScale(test.axis, test.values, 0, 100).ticks {
			labels = append(labels, formatTick(tick))
		}
		if actual := strings.Join(labels, " "); actual != test.expected {
			t.Errorf("%s: ticks are %s, expected %s", name, actual, test.expected)
		}
	}
}

func TestRenderEscapesTextAndSkipsInvalidPoints(t *testing.T) {
	const title = `a <b> & "c"`
	svg := Render(Chart{Title: title, Series: []Series{{Points: []Point{{0, 1}, {1, math.NaN()}, {2, math.Inf(1)}, {3, 2}}, HasMarks: true}}})
	var document struct {
		Texts []string   `xml:"g>text"`
		Marks []struct{} `xml:"g>circle"`
	}
	if err := xml.Unmarshal(svg, &document); err != nil {
		t.Fatal(err)
	}
	if !slices.Contains(document.Texts, title) || len(document.Marks) != 2 || strings.Contains(string(svg), "NaN") {
		t.Errorf("expected the title, 2 marks and no NaN in:\n%s", svg)
	}
}
