package client

import (
	"context"
	"errors"
	"net"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestRefusedAddressIsDialedAtALimitedRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dialCount := 0
		dialer, err := newTransport(Config{ResponseTimeout: time.Second, DialContext: func(context.Context, string, string) (net.Conn, error) {
			dialCount++
			return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
		}})
		if err != nil {
			t.Fatal(err)
		}
		for range 500 {
			if _, err := dialer.upgrade(t.Context(), endpoint{address: "127.0.0.1:1"}); !errors.Is(err, syscall.ECONNREFUSED) || !isDialError(err) {
				t.Fatalf("the error is %v, expected a refused dial", err)
			}
			time.Sleep(time.Millisecond)
		}
		if dialCount != 10 {
			t.Errorf("500 attempts in 500 ms have dialed %d times, expected 10", dialCount)
		}
	})
}
