package daemon

import (
	"os"
	"runtime"
	"sync/atomic"
	"testing"
)

func TestYieldRunsTheGoroutinesWhoseDescriptorsAreReady(t *testing.T) {
	const byteCount = 200
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	defer writer.Close()
	var readCount atomic.Int32
	go func() {
		for buffer := make([]byte, byteCount); ; readCount.Add(1) {
			if _, err := reader.Read(buffer); err != nil {
				return
			}
		}
	}()
	var others yielder
	defer others.close()
	for range byteCount {
		if _, err := writer.Write([]byte{0}); err != nil {
			t.Fatal(err)
		}
		others.yield()
	}
	if actual := readCount.Load(); actual < byteCount/2 {
		t.Errorf("the reader ran after %d of %d yields, expected most", actual, byteCount)
	}
}
