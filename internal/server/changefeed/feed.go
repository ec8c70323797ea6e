package changefeed

import (
	"context"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// maxRequestTileCount keeps a ForwardChangesRequest below the size of a large message.
const maxRequestTileCount = 256

// FeedFunction runs a Source at target, until that fails or ctx ends.
type FeedFunction func(
	ctx context.Context, target *topology.Peer,
	requests <-chan *sheafv1.ForwardChangesRequest, deliver func(*sheafv1.ForwardChangesResponse) error,
) error

// feed is a Stream's call at one node. Only the Stream's goroutine uses its fields.
type feed struct {
	node     *topology.Peer
	requests chan *sheafv1.ForwardChangesRequest
	// unsent holds, by tile, the subscription that the node has yet to be sent, or nil for the end of the previous one.
	unsent map[string]*sheafv1.ChangeSubscription
	// tileCount counts the subscriptions. A feed without any is cancelled.
	tileCount int
	cancel    context.CancelFunc
}

// feedEvent is a response of a feed, or its end if that is nil.
type feedEvent struct {
	feed     *feed
	response *sheafv1.ForwardChangesResponse
	// sent, unless nil, is closed once the Stream no longer holds the response.
	sent chan struct{}
}

// deliver passes on a response. It returns only after a large one has been sent, so that the feed's reservation covers every copy.
func (s *Stream) deliver(ctx context.Context, event feedEvent) error {
	byteCount := 0
	for _, part := range event.response.GetParts() {
		byteCount += len(part.Changes)
	}
	if byteCount >= responseBytes {
		event.sent = make(chan struct{})
	}
	select {
	case s.events <- event:
	case <-ctx.Done():
		return ctx.Err()
	}
	if event.sent != nil {
		select {
		case <-event.sent:
		case <-ctx.Done():
		}
	}
	return nil
}

// getFeed starts a feed unless target has one.
func (s *Stream) getFeed(ctx context.Context, target *topology.Peer) (*feed, error) {
	if existing := s.feeds[target.ID]; existing != nil {
		return existing, nil
	}
	if len(s.feeds) == s.reservedFeedCount {
		if err := s.ReserveFeed(); err != nil {
			return nil, err
		}
		s.reservedFeedCount++
	}
	ctx, cancel := context.WithCancel(ctx)
	started := &feed{node: target, cancel: cancel, unsent: map[string]*sheafv1.ChangeSubscription{}}
	started.requests = make(chan *sheafv1.ForwardChangesRequest, requestQueueLength)
	s.feeds[target.ID] = started
	deliver := func(response *sheafv1.ForwardChangesResponse) error {
		return s.deliver(ctx, feedEvent{feed: started, response: response})
	}
	s.goroutines.Go(func() {
		// Whatever the reason, the node's tiles are looked for again. A revoked token also ends the Stream at this node.
		_ = s.RunFeed(ctx, target, started.requests, deliver)
		_ = deliver(nil)
	})
	return started, nil
}

// requestQueueLength lets a feed take the tiles of a large node at once.
const requestQueueLength = 16

// sendRequests does not wait, since the node may be waiting for the Stream.
func (f *feed) sendRequests() {
	for len(f.unsent) > 0 && len(f.requests) < cap(f.requests) {
		request := new(sheafv1.ForwardChangesRequest)
		for tile, message := range f.unsent {
			if len(request.Tiles) == maxRequestTileCount {
				break
			}
			if message != nil {
				message.TileIndex = uint32(len(request.Tiles))
				request.Subscriptions = append(request.Subscriptions, message)
			}
			request.Tiles = append(request.Tiles, tile)
			delete(f.unsent, tile)
		}
		f.requests <- request
	}
}

func (s *Stream) closeFeed(closed *feed) {
	closed.cancel()
	if s.feeds[closed.node.ID] == closed {
		delete(s.feeds, closed.node.ID)
	}
}
