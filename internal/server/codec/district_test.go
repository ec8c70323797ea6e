package codec

import (
	"reflect"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/core/coverage"
)

func TestForwardedEventKeepsItsCoverage(t *testing.T) {
	event := NewUnreachableEvent("a-b", 0, false)
	event.Coverage = []coverage.Report{{
		Strip: "line", Digest: 1, Marks: []coverage.Mark{{Origin: 2, Sequence: 3}}, Definition: 4, ExpiryDigest: 5, IsFirst: true,
		Bounds: []coverage.Bound{{Series: coverage.Series{Origin: 6, Field: 7}, Timestamp: 8}}, HasBounds: true,
	}}
	decoded, err := DecodeForwardedEvents(event.Append(nil))
	if err != nil || len(decoded) != 1 || !reflect.DeepEqual(decoded[0].Coverage, event.Coverage) {
		t.Errorf("the events are %+v with the error %v, expected the coverage %+v", decoded, err, event.Coverage)
	}
}
