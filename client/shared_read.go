package client

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
)

// A read never takes the result of a call that was already sent, which could miss a write that was
// acknowledged in between. Reads that begin during a call wait for its end, or for maxReadBatchDelay, and
// then share the next one. A border that many dispatchers read costs its node one call per round trip.

// maxReadBatchDelay is half the default timeout. A silent neighbour adds it to a read that has to wait.
const maxReadBatchDelay = 50 * time.Millisecond

type readKey struct {
	tile, overlap string
	timeoutMs     uint32
	allowsStale   bool
}

// readGroup exists while reads of one key are open.
type readGroup struct {
	callCount int
	// next is the call that waiting reads will share, or nil.
	next *sharedCall
}

type sharedCall struct {
	batchTimer *time.Timer
	done       chan struct{}
	response   *sheafv1.ReadOverlapResponse
	err        error
}

func (c *Client) readShared(ctx context.Context, key readKey) (*sheafv1.ReadOverlapResponse, error) {
	c.readsMutex.Lock()
	group := c.reads[key]
	if group == nil {
		group = &readGroup{callCount: 1}
		c.reads[key] = group
		c.readsMutex.Unlock()
		return c.runCall(ctx, key, group)
	}
	if group.next == nil {
		group.next = &sharedCall{done: make(chan struct{})}
		group.next.batchTimer = time.AfterFunc(maxReadBatchDelay, func() {
			c.readsMutex.Lock()
			defer c.readsMutex.Unlock()
			c.startNextCall(key, group)
		})
	}
	call := group.next
	c.readsMutex.Unlock()
	select {
	case <-call.done:
		return proto.CloneOf(call.response), call.err
	case <-ctx.Done():
		return nil, c.checkContext(ctx)
	}
}

// startNextCall sends the call that reads wait for, if there is one. The caller holds readsMutex.
func (c *Client) startNextCall(key readKey, group *readGroup) {
	call := group.next
	if call == nil {
		return
	}
	call.batchTimer.Stop()
	group.next = nil
	group.callCount++
	go func() {
		call.response, call.err = c.runCall(c.ctx, key, group)
		close(call.done)
	}()
}

func (c *Client) runCall(ctx context.Context, key readKey, group *readGroup) (*sheafv1.ReadOverlapResponse, error) {
	defer func() {
		c.readsMutex.Lock()
		defer c.readsMutex.Unlock()
		c.startNextCall(key, group)
		if group.callCount--; group.callCount == 0 {
			delete(c.reads, key)
		}
	}()
	return c.callReadOverlap(ctx, &sheafv1.ReadOverlapRequest{Tile: key.tile, Overlap: key.overlap, TimeoutMs: key.timeoutMs, AllowStale: key.allowsStale})
}
