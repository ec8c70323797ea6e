package daemon

import (
	"fmt"
	"io"
	"testing"
)

func TestBlockedLogDoesNotBlockItsCaller(t *testing.T) {
	reader, output := io.Pipe()
	defer reader.Close()
	writer := NewLogWriter(output)
	for index := range 2 * maxQueuedLogRecords {
		fmt.Fprintln(writer, index)
	}
	writer.Flush()
	for expected := range maxQueuedLogRecords {
		var actual int
		if _, err := fmt.Fscanln(reader, &actual); err != nil || actual != expected {
			t.Fatalf("read record %d and error %v, expected record %d", actual, err, expected)
		}
	}
}
