package changefeed

import (
	"context"
	"errors"
	"sync"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
)

// The race detector reports a function that assigns a result of poll.
func TestEventLoopMayRunAPollAfterItsCancellation(t *testing.T) {
	var eventLoop sync.WaitGroup
	defer eventLoop.Wait()
	source := &Source{subscriptions: []*subscription{{}}}
	source.RunInLoop = func(_ context.Context, function func(*node.Node)) error {
		source.subscriptions = nil // The function then needs no node.
		eventLoop.Go(func() { function(nil) })
		return context.Canceled
	}
	if _, hasMore, err := source.poll(t.Context()); hasMore || !errors.Is(err, context.Canceled) {
		t.Errorf("poll returned hasMore %t and the error %v, expected false and %v", hasMore, err, context.Canceled)
	}
}
