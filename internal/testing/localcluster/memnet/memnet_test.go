package memnet

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/nettest"
)

func TestConnectionsBehaveLikeThoseOfPackageNet(t *testing.T) {
	nettest.TestConn(t, func() (dialed, accepted net.Conn, stop func(), err error) {
		listener := Listen(t, "127.0.0.1:0")
		if dialed, err = Dial(t.Context(), "tcp", listener.Addr().String()); err == nil {
			accepted, err = listener.Accept()
		}
		return dialed, accepted, func() { _, _ = dialed.Close(), accepted.Close() }, err
	})
}

func TestUnacceptedConnectionFillsItsBufferAndEndsWithItsListener(t *testing.T) {
	RunOnFakeClock(t, func(t *testing.T) {
		listener, startTime := Listen(t, "127.0.0.1:0"), time.Now()
		dialed, err := Dial(t.Context(), "tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		_ = dialed.SetWriteDeadline(startTime.Add(time.Minute))
		count, err := dialed.Write(make([]byte, 2*bufferBytes))
		if elapsed := time.Since(startTime); count != bufferBytes || !errors.Is(err, os.ErrDeadlineExceeded) || elapsed != time.Minute {
			t.Errorf("%d bytes were written in %v with error %v, expected %d and a timeout after 1 min", count, elapsed, err, bufferBytes)
		}
		_ = listener.Close()
		if _, err := dialed.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
			t.Errorf("a read returned %v, expected EOF", err)
		}
		if _, err := Dial(t.Context(), "tcp", listener.Addr().String()); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Errorf("a dial returned %v, expected a refusal", err)
		}
	})
}
