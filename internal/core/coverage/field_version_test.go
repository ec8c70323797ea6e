package coverage

import "testing"

func TestCopyOfAnotherFieldVersionIncludesNothing(t *testing.T) {
	for _, test := range []struct {
		source, required uint64
		expected         bool
	}{{1, 1, true}, {1, 2, false}, {2, 1, false}, {0, 2, true}, {2, 0, true}} {
		var source, required State
		source.Apply(Report{Digest: 1, Definition: 1, FieldVersion: test.source})
		required.Apply(Report{Digest: 1, Definition: 1, FieldVersion: test.required})
		if source.Includes(&required) != test.expected {
			t.Errorf("Includes is %v for %+v", !test.expected, test)
		}
	}
}
