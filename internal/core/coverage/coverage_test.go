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
