package coverage

import "testing"

func TestCopyNeedsTheExpiriesAndTheDefinition(t *testing.T) {
	marks := []Mark{{Origin: 1, Sequence: 1}}
	var source State
	for _, expiryDigest := range []uint64{7, 8} {
		source.Apply(Report{Digest: 1, Marks: marks, Definition: 1, ExpiryDigest: expiryDigest})
	}
	for _, test := range []struct {
		definition, expiryDigest uint64
		expected                 bool
	}{{1, 0, true}, {1, 7, true}, {1, 8, true}, {1, 9, false}, {2, 0, false}} {
		var required State
		required.Apply(Report{Digest: 2, Marks: marks, Definition: test.definition, ExpiryDigest: test.expiryDigest})
		if source.Includes(&required) != test.expected {
			t.Errorf("Includes is %v for %+v", !test.expected, test)
		}
	}
}

func TestBoundsProveExpiriesWithoutEqualDigests(t *testing.T) {
	series, otherField := Series{Origin: 1, Field: 1}, Series{Origin: 1, Field: 2}
	createReport := func(digest, sequence uint64, bounds ...Bound) Report {
		var reporter Reporter
		report := reporter.CreateReport("line", digest, []Mark{{Origin: 1, Sequence: sequence}})
		report.ExpiryDigest = digest
		reporter.AddBounds(&report, bounds)
		return report
	}
	var required State
	required.Apply(createReport(1, 5, Bound{series, 20}, Bound{otherField, 0}))
	for name, test := range map[string]struct {
		reports  []Report
		expected bool
	}{
		"a later fresh value":             {[]Report{createReport(2, 5, Bound{series, 21}, Bound{otherField, 3})}, true},
		"no value of the series":          {[]Report{createReport(2, 5, Bound{otherField, 3})}, true},
		"the expired value is fresh":      {[]Report{createReport(2, 5, Bound{series, 20})}, false},
		"a missing write":                 {[]Report{createReport(2, 4, Bound{series, 21})}, false},
		"no bounds":                       {[]Report{createReport(2, 5)}, false},
		"the writes of an earlier source": {[]Report{createReport(2, 5), createReport(2, 4, Bound{series, 21})}, false},
	} {
		var source State
		for _, report := range test.reports {
			source.Apply(report)
		}
		if source.Includes(&required) != test.expected {
			t.Errorf("with %s, Includes is %v", name, !test.expected)
		}
		source.SkipReport()
		source.Apply(Report{Digest: 3, Marks: []Mark{{Origin: 1, Sequence: 6}}, HasBounds: true})
		if source.Includes(&required) {
			t.Errorf("with %s, Includes is true after a skipped report", name)
		}
	}
}

// K452: the summary of an agreed view can list fewer series than the tile's present cells, and in another order.
func TestBoundIsReportedAgainAfterItsSeriesHasMoved(t *testing.T) {
	first, second := Series{Origin: 1, Field: 1}, Series{Origin: 2, Field: 1}
	present := []Bound{{first, 4}, {second, 9}}
	var reporter Reporter
	var state State
	for _, bounds := range [][]Bound{present, {{second, 3}}, present} {
		report := reporter.CreateReport("line", 1, nil)
		reporter.AddBounds(&report, bounds)
		state.Apply(report)
	}
	if actual := state.bounds.timestamps[second]; actual != 9 {
		t.Errorf("the receiver has the bound %d, expected 9", actual)
	}
}
