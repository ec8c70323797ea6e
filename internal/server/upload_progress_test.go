package server

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

// slowConnection sends 160 kB/s, and discards its output while isFrozen is set.
type slowConnection struct {
	net.Conn
	isFrozen *atomic.Bool
}

func (c slowConnection) Write(data []byte) (int, error) {
	const partBytes, partInterval = 1600, 10 * time.Millisecond
	for offset := 0; offset < len(data) && !c.isFrozen.Load(); offset += partBytes {
		// HTTP/2 holds a mutex during its small writes, and the fake clock stands still while another goroutine waits for that.
		if len(data) > partBytes {
			time.Sleep(partInterval)
		}
		if _, err := c.Conn.Write(data[offset:min(offset+partBytes, len(data))]); err != nil {
			return offset, err
		}
	}
	return len(data), nil
}

func TestSlowUploadOutlastsResponseTimeoutUntilItStops(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		const responseTimeout, freezeDelay = time.Second, 3 * time.Second
		west, isFrozen := startCluster(t).west, new(atomic.Bool)
		store, err := client.Connect(t.Context(), client.Config{
			Routes: map[string]string{"west": west.local.Self.ClientAddress}, ResponseTimeout: responseTimeout, DisableRetries: true,
			DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
				if address != west.local.Self.ClientAddress {
					return nil, errors.New("the client reaches only the owner")
				}
				connection, err := memnet.Dial(ctx, network, address)
				return slowConnection{connection, isFrozen}, err
			},
		})
		requireNoError(t, err)
		defer store.Close()
		var writes []*sheafv1.Write
		for index := range 25 {
			writes = append(writes, newNoteWrite(fmt.Sprint(index), strings.Repeat("x", 60_000)))
		}
		_, err = store.Write(t.Context(), "west", writes...)
		requireNoError(t, err)

		startTime := time.Now()
		time.AfterFunc(freezeDelay, func() { isFrozen.Store(true) })
		_, err = store.Write(t.Context(), "west", writes...)
		silence := time.Since(startTime) - freezeDelay
		if !errors.Is(err, client.ErrUnknownOutcome) || silence < responseTimeout || silence > responseTimeout+500*time.Millisecond {
			t.Errorf("the write ended with %v after a silence of %v, expected an unknown outcome after %v", err, silence, responseTimeout)
		}
	})
}
