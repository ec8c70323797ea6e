package server

import (
	"context"
	"net"
	"strings"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

// A copy runs under the node's name at the new addresses, and receives the probe.
func TestNewAddressesAreRefusedIfAnotherProcessAnswersThere(t *testing.T) {
	probeSocket, err := net.ListenPacket("udp", "127.0.0.1:0")
	requireNoError(t, err)
	defer probeSocket.Close()
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		original, copied := startCluster(t), startCluster(t)
		for _, n := range []*testNode{original.central, copied.central} {
			n.server.tryAddresses = func(_, _ string, _ uint64) (bool, error) { return true, nil }
		}
		// Both clusters were created on their own, so the copy must be told to accept the original's calls.
		copied.central.owners.SetTopology(original.central.owners.Topology())
		ctx, present := context.WithValue(t.Context(), callContextKey{}, new(call)), original.central.local.Self
		moved := *present
		moved.PeerAddress = probeSocket.LocalAddr().String()
		requireNoError(t, original.west.server.reachNewAddresses(ctx, present, &moved))

		moved.ClientAddress = copied.central.local.Self.ClientAddress
		err := original.west.server.reachNewAddresses(ctx, present, &moved)
		if err == nil || !strings.Contains(err.Error(), "another process") {
			t.Errorf("the check of the copy's addresses gave %v, expected it to name another process", err)
		}
	})
}
