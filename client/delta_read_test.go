package client

import "testing"

func TestReadBasesStayWithinTheirLimit(t *testing.T) {
	var bases readBases
	response := make([]byte, 1<<20)
	for requestHash := range uint64(100) {
		first, second := bases.takeBase(requestHash%40), bases.takeBase(requestHash%40)
		if second.checksum != 0 {
			t.Fatal("two concurrent reads have one base")
		}
		for _, base := range []*readBase{first, second} {
			base.checksum, base.response = 1, response
			bases.returnBase(base)
		}
	}
	if expected := len(bases.byRequest) * (len(response) + readBaseOverheadBytes); bases.byteCount != expected || expected > maxReadBaseBytes {
		t.Errorf("%d bytes are counted and %d held, expected equal amounts of at most %d", bases.byteCount, expected, maxReadBaseBytes)
	}
}
