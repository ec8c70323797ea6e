package workload

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
)

const (
	// The first consumer reads for up to maxConsumerRun, and then stops for up to maxConsumerPause. The second stops for consumerStop.
	maxConsumerRun, maxConsumerPause = 10 * time.Second, 3 * time.Second
	consumerStop                     = 10 * time.Minute
)

var errCaughtUp = errors.New("every tile has caught up")

// consumer follows the changes of the first generation's tiles through the Go client. Each call resumes at the cursors of the last.
type consumer struct {
	workload *Workload
	stream   uint64
	// mutex is held during a call.
	mutex   sync.Mutex
	request *sheafv1.StreamChangesRequest
}

// Consumers is the set of a run's consumers. It is empty if the cluster's upgrade is not finalized.
type Consumers []*consumer

// NewConsumers gets the first cursors. It must precede the writers.
func (w *Workload) NewConsumers(ctx context.Context) (consumers Consumers, _ error) {
	for len(consumers) < 2 && !w.header.IsUnfinalized {
		added := &consumer{workload: w, stream: w.streamCount.Add(1)}
		// Without AllowGaps the first call waits for every owner, so no tile begins with GAP_TRIMMED.
		added.request = &sheafv1.StreamChangesRequest{Cursors: map[string][]byte{}, FromNow: true}
		for _, tile := range w.tiles {
			added.request.Tiles = append(added.request.Tiles, tile.Name)
		}
		err := added.receiveChanges(ctx, true)
		if code := connect.CodeOf(err); w.header.ExternalFaults && (code == connect.CodeFailedPrecondition || code == connect.CodeUnimplemented) {
			return nil, nil
		}
		if err != nil {
			return nil, err
		}
		added.request.AllowGaps = true
		consumers = append(consumers, added)
	}
	return consumers, nil
}

// Run reads and stops until ctx ends. The checker sees a failed call as the changes that it lacks at the end.
func (c Consumers) Run(ctx context.Context) {
	if len(c) == 0 {
		return
	}
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() {
		for Sleep(ctx, consumerStop) {
			_ = c[1].receiveChanges(ctx, true)
		}
	})
	// A generator from newRandom would change the other clients' choices for a seed.
	random := rand.New(rand.NewPCG(^c[0].workload.header.Seed, 15))
	for Sleep(ctx, time.Duration(random.Int64N(int64(maxConsumerPause)))) {
		callContext, cancel := context.WithTimeout(ctx, time.Duration(random.Int64N(int64(maxConsumerRun))))
		_ = c[0].receiveChanges(callContext, false)
		cancel()
	}
}

// CatchUp reads until each consumer has all that was committed before.
func (c Consumers) CatchUp(ctx context.Context) error {
	for _, each := range c {
		if err := each.receiveChanges(ctx, true); err != nil {
			return errors.Join(errors.New("the stream of changes has not caught up"), err)
		}
	}
	return nil
}

// receiveChanges records one call. Each record has the call's Start, and leaves out the requests of other clients.
func (c *consumer) receiveChanges(ctx context.Context, stopsWhenCaughtUp bool) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	w := c.workload
	isForeign := func(change *sheafv1.Change) bool {
		return len(change.Writes) == 0 || !strings.HasPrefix(change.Writes[0].Key, w.header.KeyPrefix)
	}
	start := w.history.Now()
	err := w.library.StreamChanges(ctx, c.request, func(response *sheafv1.StreamChangesResponse) error {
		for _, part := range response.Tiles {
			c.request.Cursors[part.Tile], part.Changes = part.Cursor, slices.DeleteFunc(part.Changes, isForeign)
		}
		if len(response.Tiles) > 0 {
			w.history.Append(&history.Record{Kind: history.KindChanges, Node: history.LibraryNode, Stream: c.stream, Start: start, Response: response})
		}
		if stopsWhenCaughtUp && response.BehindTileCount == 0 {
			return errCaughtUp
		}
		return nil
	})
	if errors.Is(err, errCaughtUp) {
		return nil
	}
	return err
}
