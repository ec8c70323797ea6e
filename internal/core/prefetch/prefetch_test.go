package prefetch

import "testing"

func TestLoadsAcceptEmptyArgumentsAndDoNotAllocate(t *testing.T) {
	allocationCount := testing.AllocsPerRun(10, func() {
		var object struct {
			first uint64
			bytes [1000]byte
			last  bool
		}
		LoadObject((*uint64)(nil))
		LoadObject(&object)
		LoadFields(&object.first, &object.last)
		for _, slice := range [][]byte{nil, object.bytes[:0], object.bytes[:]} {
			LoadSlice(slice)
			LoadTail(slice)
		}
		LoadString("")
		LoadString("text")
	})
	if allocationCount != 0 {
		t.Errorf("the loads allocate %v objects, expected 0", allocationCount)
	}
}
