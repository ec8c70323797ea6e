package mixing

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"
)

// BenchmarkDiskFloor times what one broadcast asks of a disk that 1,000 node processes share: one
// small durable write into each of 1,000 preallocated files, all at once. TMPDIR selects the disk.
func BenchmarkDiskFloor(b *testing.B) {
	const fileCount, fileBytes, writeBytes = 1000, 64 << 10, 100
	directory, files, zeros := b.TempDir(), make([]*os.File, fileCount), make([]byte, fileBytes)
	writeAll := func(data []byte) {
		var writers sync.WaitGroup
		for _, file := range files {
			writers.Go(func() {
				if _, err := file.WriteAt(data, 0); err != nil {
					b.Error(err)
				}
			})
		}
		writers.Wait()
	}
	for index := range files {
		file, err := os.OpenFile(filepath.Join(directory, strconv.Itoa(index)), os.O_CREATE|os.O_WRONLY|syscall.O_DSYNC, 0o600)
		if err != nil {
			b.Fatal(err)
		}
		b.Cleanup(func() { _ = file.Close() })
		files[index] = file
	}
	writeAll(zeros)
	var durations []time.Duration
	for b.Loop() {
		startTime := time.Now()
		writeAll(zeros[:writeBytes])
		durations = append(durations, time.Since(startTime))
	}
	slices.Sort(durations)
	b.ReportMetric(convertToMilliseconds(getQuantile(durations, 0.5)), "p50-ms")
	b.ReportMetric(convertToMilliseconds(getQuantile(durations, 0.99)), "p99-ms")
}
