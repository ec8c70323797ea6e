package server

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
	"github.com/sarnhold-transit/sheafstore/internal/server/quota"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

// recordingStream records the last message of a stream, and the write deadline under which it was sent.
type recordingStream struct {
	http.ResponseWriter
	connect.StreamingHandlerConn
	deadline, messageDeadline time.Time
	message                   any
}

func (r *recordingStream) SetWriteDeadline(deadline time.Time) error {
	r.deadline = deadline
	return nil
}

func (r *recordingStream) Send(message any) error {
	r.message, r.messageDeadline = message, r.deadline
	return nil
}

func TestResponseWithoutEventsIsAMessageWithAWriteDeadline(t *testing.T) {
	stream := new(recordingStream)
	output := &watchOutput{call: &call{writer: &corkedWriter{ResponseWriter: stream}}, connection: stream, hasHeaders: true}
	requireNoError(t, output.sendResponse(node.Ownership{}, nil, 0))
	if stream.message == nil || stream.messageDeadline.IsZero() {
		t.Errorf("the message is %v and its deadline %v, expected both to be set", stream.message, stream.messageDeadline)
	}
}

func TestStalledWatchWithFewEventsIsEvictedUnderContention(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startCluster(t).west
		request, err := codec.ResolveWatch(west.owners.Topology(), &sheafv1.WatchRequest{Tile: "west"})
		requireNoError(t, err)
		var isEvicted atomic.Bool
		account := quota.NewMemory("test", 1).NewAccount(func() uint64 { return 0 }, func() { isEvicted.Store(true) })
		defer account.Close()
		sink := &watchSink{backend: west, hasOutput: wait.NewSignal(), onEnd: func(error) {}, memory: account}
		request.Sink = sink
		_, err = callNode(t.Context(), west.server, func(n *node.Node, done func(struct{}, error)) { done(struct{}{}, sink.start(n, request)) })
		requireNoError(t, err)
		waitUntil(t, "the watch is evicted", isEvicted.Load)
	})
}
