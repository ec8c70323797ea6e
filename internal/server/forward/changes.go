package forward

import (
	"cmp"
	"context"
	"sync"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/server/peer"
	"github.com/sarnhold-transit/sheafstore/internal/server/quota"
)

// changesSilenceTimeout is three heartbeats of ForwardChanges.
const changesSilenceTimeout = 1500 * time.Millisecond

// A response of at least minCountedChangeBytes takes changeCopyCount times its size: as it is received, decoded, merged and sent.
// The feed has reserved the memory of a smaller one.
const minCountedChangeBytes, changeCopyCount = 256 << 10, 4

// RelayChanges calls ForwardChanges at target until that fails, is silent, or ctx ends. The time in which deliver waits is no silence.
func (f *Forwarder) RelayChanges(
	ctx context.Context, target *topology.Peer, authorization string, memory *quota.Account,
	requests <-chan *sheafv1.ForwardChangesRequest, deliver func(*sheafv1.ForwardChangesResponse) error,
) (err error) {
	f.Requests.WithLabelValues("changes").Inc()
	ctx, cancel := context.WithCancelCause(ctx)
	silenceTimer := time.AfterFunc(changesSilenceTimeout, func() { cancel(errSilent) })
	defer silenceTimer.Stop()
	call := &peer.Call{Address: target.ClientAddress, Node: target.Name, Authorization: authorization}
	call.OnBytes = func(int) error {
		silenceTimer.Reset(changesSilenceTimeout)
		return nil
	}
	stream := f.changes.CallBidiStream(call.Attach(ctx))
	// The first Send creates the request, which only one goroutine may do.
	_ = stream.Send(nil) // Receive reports why a call failed.
	// The transport does not watch the context while it waits for the request's next message.
	context.AfterFunc(ctx, func() { _ = stream.CloseRequest() })
	var sender sync.WaitGroup
	sender.Go(func() {
		for ctx.Err() == nil {
			select {
			case request := <-requests:
				_ = stream.Send(request)
			case <-ctx.Done():
			}
		}
	})
	relayResponse := func() error {
		// As for a watch, flow control keeps a large response at the owner until it has its memory.
		if stream.ResponseHeader(); ctx.Err() != nil {
			return ctx.Err()
		}
		if size := call.PeekMessageSize(); size >= minCountedChangeBytes {
			silenceTimer.Stop()
			release, err := memory.WaitAndHold(ctx, changeCopyCount*size)
			if err != nil {
				return err
			}
			defer release()
			silenceTimer.Reset(changesSilenceTimeout)
		}
		response, err := stream.Receive()
		silenceTimer.Stop()
		if err != nil {
			return err
		}
		return deliver(response)
	}
	for err == nil {
		err = relayResponse()
		silenceTimer.Reset(changesSilenceTimeout)
	}
	err = cmp.Or(context.Cause(ctx), err)
	cancel(nil)
	sender.Wait()
	_ = stream.CloseResponse() // The call has failed already.
	return err
}

// SearchOwner follows a failure at the tile's owner. It makes the replicas check that, and asks them for its successor.
func (c Call) SearchOwner() {
	c.suspectOwner(c.Tile, c.suspicionDelay)
	c.FindSuccessor()
}
