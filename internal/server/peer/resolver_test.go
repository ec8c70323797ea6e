package peer

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// K193: the first dial of a node comes while DNS is silent.
func TestDialUsesTheLastAddressWhileDNSFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const silent, refusing = "silent", "refusing"
		var answer, dialed atomic.Value
		resolver := NewResolver(func(_ context.Context, _, address string) (net.Conn, error) {
			dialed.Store(address)
			return nil, nil
		}, func(ctx context.Context, _ string) ([]net.IPAddr, error) {
			text := answer.Load().(string)
			if text == silent {
				<-ctx.Done()
			}
			if ip := net.ParseIP(text); ip != nil {
				return []net.IPAddr{{IP: ip}}, nil
			}
			return nil, errors.New(text)
		})
		checkDial := func(nextAnswer, expected string) {
			t.Helper()
			answer.Store(nextAnswer)
			startTime := time.Now()
			_, err := resolver.Dial(t.Context(), "tcp", "edge.example:8000")
			if elapsed := time.Since(startTime); err != nil || dialed.Load() != expected || elapsed > lookupPriorityDelay {
				t.Errorf("with the answer %s, %v was dialed after %v with error %v, expected %s", nextAnswer, dialed.Load(), elapsed, err, expected)
			}
			time.Sleep(lookupTimeout + time.Second)
		}
		answer.Store("192.0.2.1")
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		resolver.Refresh(ctx, func() *topology.Local {
			return &topology.Local{Nodes: []*topology.Peer{{ClientAddress: "edge.example:8000"}}}
		})

		resolver.AddSessionAddress(&topology.Peer{PeerAddress: "edge.example:7000", ClientAddress: "edge.example:8000"}, netip.MustParseAddr("192.0.2.9"))
		resolver.AddSessionAddress(&topology.Peer{PeerAddress: "edge.example:7000", ClientAddress: "other.example:8000"}, netip.MustParseAddr("192.0.2.9"))
		synctest.Wait()
		checkDial(silent, "192.0.2.1:8000")
		checkDial(refusing, "192.0.2.1:8000")
		checkDial("2001:db8::2", "[2001:db8::2]:8000")
		answer.Store(refusing)
		if _, err := resolver.Dial(t.Context(), "tcp", "other.example:8000"); err == nil {
			t.Error("a host that was never resolved was dialed")
		}
	})
}
