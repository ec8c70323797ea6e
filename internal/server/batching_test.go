package server

import (
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestWritesBehindABlockedOneLeaveTogetherAndBeforeTheClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clientEnd, serverEnd := net.Pipe()
		connection := newBatchingConnection(serverEnd, true)
		for _, text := range []string{"a", "b", "c"} {
			_, err := io.WriteString(connection, text)
			requireNoError(t, err)
			synctest.Wait()
		}
		go connection.Close()
		var actual []string
		buffer := make([]byte, 10)
		for size, err := clientEnd.Read(buffer); err == nil; size, err = clientEnd.Read(buffer) {
			actual = append(actual, string(buffer[:size]))
		}
		if expected := []string{"a", "bc"}; !slices.Equal(actual, expected) {
			t.Errorf("the socket writes are %q, expected %q", actual, expected)
		}
	})
}

func TestBatchingConnectionBoundsItsMemoryAndReportsAFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, serverEnd := net.Pipe()
		connection, part, acceptedBytes := newBatchingConnection(serverEnd, true), make([]byte, 1<<10), 0
		time.AfterFunc(time.Second, func() { _ = connection.Close() })
		for size, err := connection.Write(part); err == nil; size, err = connection.Write(part) {
			if acceptedBytes += size; acceptedBytes > 2*maxBatchedBytes {
				t.Fatalf("%d bytes were accepted for a client that does not read, expected at most two batches", acceptedBytes)
			}
		}
	})
}
