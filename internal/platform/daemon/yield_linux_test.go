package daemon

import (
	"os"
	"runtime"
	"sync/atomic"
	"testing"
)

func TestYieldRunsAGoroutineWhoseDescriptorIsReady(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	y, err := newYielder()
	if err != nil {
		t.Fatal(err)
	}
	defer y.close()
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer writer.Close()
	var readCount atomic.Int64
	go func() {
		defer reader.Close()
		for buffer := make([]byte, 1); ; readCount.Add(1) {
			if _, err := reader.Read(buffer); err != nil {
				return
			}
		}
	}()
	// The runtime may preempt the reader, which takes further yields. With runtime.Gosched, each byte takes thousands.
	const byteCount, maxLateCount = 100, 20
	lateCount := 0
	for index := range int64(byteCount) {
		if _, err := writer.Write([]byte{1}); err != nil {
			t.Fatal(err)
		}
		if y.yield(); readCount.Load() == index {
			lateCount++
		}
		for readCount.Load() == index {
			y.yield()
		}
	}
	if lateCount > maxLateCount {
		t.Errorf("%d of %d bytes were unread after one yield, expected at most %d", lateCount, byteCount, maxLateCount)
	}
}
