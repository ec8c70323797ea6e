package saver

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
)

// maxCallCount limits the calls in flight, and so the pages that share this machine's link.
const maxCallCount = 128

// remoteCluster implements logcopy.Cluster. The event loop runs the functions that it receives from results.
type remoteCluster struct {
	ctx       context.Context
	client    *client.Client
	results   chan func()
	callSlots chan struct{}
}

func newRemoteCluster(ctx context.Context, store *client.Client) *remoteCluster {
	return &remoteCluster{ctx: ctx, client: store, results: make(chan func()), callSlots: make(chan struct{}, maxCallCount)}
}

func (c *remoteCluster) ReadState(done func([]byte, error)) {
	c.startCall(func() func() {
		response, err := c.client.ReadSnapshotState(c.ctx)
		return func() { done(response.GetClusterState(), convertError(err)) }
	})
}

func (c *remoteCluster) ReadLog(request node.LogRequest, done func(node.LogPage, error)) {
	c.startCall(func() func() {
		response, err := c.client.ReadLog(c.ctx, codec.EncodeLogRequest(request))
		return func() { done(codec.DecodeLogPage(response), convertError(err)) }
	})
}

func (c *remoteCluster) startCall(call func() (handleResult func())) {
	go func() {
		c.callSlots <- struct{}{}
		defer func() { <-c.callSlots }()
		select {
		case c.results <- call():
		case <-c.ctx.Done():
		}
	}()
}

func convertError(err error) error {
	failure, isCoded := errors.AsType[*connect.Error](err)
	if !isCoded {
		return err
	}
	if failure.Meta().Get(sheafv1.NotOwnerHeader) != "" {
		// The client's retries have ended at a redirection, whose code is failed_precondition.
		return &node.Error{Code: node.CodeUnavailable, Message: failure.Message()}
	}
	switch failure.Code() {
	case connect.CodeUnimplemented:
		// A node of the previous release runs only in a cluster that is not finalized.
		return version.Lowest.Require(version.Snapshots)
	case connect.CodeDeadlineExceeded, connect.CodeCanceled:
		return &node.Error{Code: node.CodeUnavailable, Message: failure.Message()}
	default:
		return &node.Error{Code: node.Code(failure.Code()), Message: failure.Message()}
	}
}
