package plot

import (
	"bytes"
	"encoding/xml"
	"errors"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
)

func TestWriteEscapesTextAndAcceptsAnyPoints(t *testing.T) {
	const title = `a <b> & "c"`
	for _, points := range [][]Point{nil, {{X: 1, Y: 1}}, {{Y: 1}, {X: 1, Y: math.NaN()}, {X: 2, Y: math.Inf(1)}, {X: 3, Y: 2}}} {
		for _, isLogarithmic := range []bool{false, true} {
			var svg bytes.Buffer
			var document struct {
				Texts []string `xml:"g>text"`
			}
			err := Write(&svg, Chart{
				Title: title, X: Axis{IsLogarithmic: isLogarithmic}, Y: Axis{Guides: []Guide{{Value: 5, Label: "target"}}},
				Series: []Series{{Name: "series", Points: points, HasMarks: true}},
			})
			if err := errors.Join(err, xml.Unmarshal(svg.Bytes(), &document)); err != nil {
				t.Fatal(err)
			}
			for _, expected := range []string{title, "target", "series"} {
				if !slices.Contains(document.Texts, expected) || strings.Contains(svg.String(), "NaN") {
					t.Errorf("expected the text %q and no NaN in:\n%s", expected, &svg)
				}
			}
		}
	}
}

func TestInvalidPointsInterruptALine(t *testing.T) {
	points := []Point{{Y: 1}, {Y: 2}, {Y: math.NaN()}, {Y: 3}, {Y: 0}, {Y: 4}}
	expected := [][]Point{points[:2], points[3:4], points[5:]}
	if actual := (Chart{Y: Axis{IsLogarithmic: true}}).splitAtGaps(points); !reflect.DeepEqual(actual, expected) {
		t.Errorf("runs are %v, expected %v", actual, expected)
	}
}
