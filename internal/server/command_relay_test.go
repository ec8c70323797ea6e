package server

import (
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sys/unix"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

func TestCommandEndsOnlyIfItsRelayIsSilent(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		cluster := startCluster(t)
		controller := cluster.east
		controller.waitForClusterState(t)
		// A dial of this listener succeeds, as it does for a frozen process.
		listener := memnet.Listen(t, "127.0.0.1:0")
		defer listener.Close()
		// Each probe of this address fails at once, as behind a router that rejects the packets.
		rejecting := memnet.Listen(t, "127.0.0.1:0")
		defer rejecting.Close()
		go func() {
			for connection, err := rejecting.Accept(); err == nil; connection, err = rejecting.Accept() {
				_ = connection.Close()
			}
		}()
		requireNoError(t, controller.applyChange(t.Context(), func(file *topology.File) {
			file.Nodes = append(file.Nodes, topology.NodeSpec{Name: "frozen", Machine: "m3", PeerAddress: "127.0.0.1:7003", ClientAddress: listener.Addr().String()},
				topology.NodeSpec{Name: "rejecting", Machine: "m4", PeerAddress: "127.0.0.1:7004", ClientAddress: rejecting.Addr().String()})
		}))
		// A move to that node waits for ever.
		request := &sheafv1.MoveTileRequest{Tile: "west", Node: "frozen"}

		for _, relay := range []string{"frozen", "rejecting"} {
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			ctx, info := connect.NewClientContext(ctx)
			info.RequestHeader().Set(sheafv1.ForwardHeader, sheafv1.ForwardNever)
			info.RequestHeader().Set(relayHeader, relay)
			if err := drainStream(controller.client.MoveTile(ctx, request)); connect.CodeOf(err) != connect.CodeUnavailable || !strings.Contains(err.Error(), "relays the command") {
				t.Errorf("the command of relay %q ended with %v, expected unavailable because of the relay", relay, err)
			}
		}

		// A deadline would also reach the nodes, which may act on it first.
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		defer time.AfterFunc(2*relayProbeTimeout, cancel).Stop()
		if err := drainStream(cluster.west.client.MoveTile(ctx, request)); connect.CodeOf(err) != connect.CodeCanceled {
			t.Errorf("the command of a running relay ended with %v, expected it to last until its cancellation", err)
		}
	})
}

// It needs the kernel's timeout and so real time. It is not parallel, since the other tests would delay its nodes.
func TestCommandEndsIfItsCallerIsCutOff(t *testing.T) {
	controller := startClusterWithOptions(t, clusterOptions{usesRealTime: true}).east
	controller.waitForClusterState(t)
	requireNoError(t, controller.applyChange(t.Context(), func(file *topology.File) {
		file.Nodes = append(file.Nodes, topology.NodeSpec{Name: "absent", Machine: "m3", PeerAddress: "127.0.0.1:7003", ClientAddress: "127.0.0.1:1"})
	}))
	connection, err := net.Dial("tcp", strings.TrimPrefix(controller.url, "http://"))
	requireNoError(t, err)
	defer connection.Close()
	transport := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return connection, nil }}
	client := sheafv1connect.NewSheafServiceClient(&http.Client{Transport: transport}, controller.url)
	// A move to that node waits for ever.
	stream, err := client.MoveTile(t.Context(), &sheafv1.MoveTileRequest{Tile: "west", Node: "absent"})
	requireNoError(t, err)
	if !stream.Receive() {
		t.Fatal(stream.Err())
	}
	streamCount := &controller.server.limits.connectionPool.Streams.Usage
	initialCount := streamCount.Load()

	raw, err := connection.(*net.TCPConn).SyscallConn()
	requireNoError(t, err)
	var filterErr error
	requireNoError(t, raw.Control(func(descriptor uintptr) {
		dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}
		filterErr = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll)
	}))
	if errors.Is(filterErr, unix.EPERM) && os.Geteuid() != 0 {
		t.Skipf("this kernel lets only root filter a TCP socket: %v", filterErr)
	}
	requireNoError(t, filterErr)
	waitUntil(t, "the command has ended", func() bool { return streamCount.Load() < initialCount })
}
