package storage

import "testing"

func TestReplacementMarkerAppliesOnlyToItsCluster(t *testing.T) {
	const replacedOrigin, newOrigin = 0xfedcba9876543210, 0xab
	path := t.TempDir()
	for range 2 {
		if err := WriteReplacementMarker(path, replacedOrigin, newOrigin); err != nil {
			t.Fatal(err)
		}
	}
	for origin, expected := range map[uint64]uint64{replacedOrigin: newOrigin, newOrigin: 0, 0: 0} {
		if actual, err := ReadReplacementMarker(path, origin); actual != expected || err != nil {
			t.Errorf("origin %x is replaced by %x with the error %v, expected %x", origin, actual, err, expected)
		}
	}
	if HoldsStore(path) || ReadMarker(path) != MarkerNone {
		t.Error("the marker counts as a file of the store or as a removal")
	}
}
