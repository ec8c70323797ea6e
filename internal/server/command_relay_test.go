package server

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

func TestCommandEndsOnlyIfItsRelayIsSilent(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	controller := cluster.east
	controller.waitForClusterState(t)
	// The kernel accepts the connections of this listener, as it does for a frozen process.
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer listener.Close()
	requireNoError(t, controller.applyChange(t.Context(), func(file *topology.File) {
		file.Nodes = append(file.Nodes, topology.NodeSpec{Name: "frozen", Machine: "m3", PeerAddress: "127.0.0.1:7003", ClientAddress: listener.Addr().String()})
	}))
	// A move to that node waits for ever.
	request := &sheafv1.MoveTileRequest{Tile: "west", Node: "frozen"}

	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	ctx, info := connect.NewClientContext(ctx)
	info.RequestHeader().Set(sheafv1.ForwardHeader, sheafv1.ForwardNever)
	info.RequestHeader().Set(relayHeader, "frozen")
	if err := drainStream(controller.client.MoveTile(ctx, request)); connect.CodeOf(err) != connect.CodeUnavailable || !strings.Contains(err.Error(), "relays the command") {
		t.Errorf("the command of a silent relay ended with %v, expected unavailable because of the relay", err)
	}

	ctx, cancel = context.WithTimeout(t.Context(), 2*relayProbeTimeout)
	defer cancel()
	if err := drainStream(cluster.west.client.MoveTile(ctx, request)); connect.CodeOf(err) != connect.CodeDeadlineExceeded {
		t.Errorf("the command of a running relay ended with %v, expected it to last until its deadline", err)
	}
}
