// Package disagreement computes the coboundary of the readings of the whole cluster, and explains it.
//
// The called node asks every node directly. A tree, as in package survey, would save nothing, because least squares needs
// every overlap in one place. Both tiles report an overlap, and the one that has seen more pairs counts. The result
// therefore keeps an overlap's history while one of its owners is down or new.
package disagreement

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/core/pairing"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
	"github.com/sarnhold-transit/sheafstore/internal/server/peer"
	"github.com/sarnhold-transit/sheafstore/internal/server/survey"
)

const (
	// DefaultWindow covers a few trains on a busy line.
	DefaultWindow              = 5 * time.Minute
	minWindow                  = time.Second
	defaultTimeout, maxTimeout = time.Second, 10 * time.Second
	// defaultLimit is one screen of a table.
	defaultLimit = 20
	// maxCallCount limits the calls that hold all overlaps in memory. Further ones wait.
	maxCallCount = 2
	// borderBytes approximates the memory of one border during the collection and the fit.
	borderBytes = 640
	// maxMessageBytes admits a tile with 100,000 borders.
	maxMessageBytes = 64 << 20
)

// NodeFunction passes visit the tiles of local that this node owns, in steps, some of which may be empty.
type NodeFunction func(ctx context.Context, local *topology.Local, window time.Duration, visit func([]node.TilePairs) error) error

// Collector serves GetDisagreements on one node, and takes part in the calls of others.
type Collector struct {
	getTopology func() *topology.Local
	visitTiles  NodeFunction
	client      sheafv1connect.SurveyServiceClient
	calls       *semaphore.Weighted
}

// NewCollector returns a collector.
func NewCollector(getTopology func() *topology.Local, visitTiles NodeFunction, peers *peer.Client) *Collector {
	client := sheafv1connect.NewSurveyServiceClient(peers, peer.BaseURL, connect.WithReadMaxBytes(maxMessageBytes), peer.WithoutCompression)
	return &Collector{getTopology, visitTiles, client, semaphore.NewWeighted(maxCallCount)}
}

func resolveDuration(name string, milliseconds uint32, byDefault, minimum, maximum time.Duration) (time.Duration, error) {
	duration := cmp.Or(time.Duration(milliseconds)*time.Millisecond, byDefault)
	if duration < minimum || duration > maximum {
		return 0, connect.NewError(connect.CodeInvalidArgument,
			fmt.Errorf("%s is %d, expected %d to %d", name, milliseconds, minimum.Milliseconds(), maximum.Milliseconds()))
	}
	return duration, nil
}

func resolveWindow(milliseconds uint32) (time.Duration, error) {
	return resolveDuration("windowMs", milliseconds, DefaultWindow, minWindow, pairing.MaxWindow)
}

// selectFields returns the named field, or with "" all whose readings are paired.
func selectFields(local *topology.Local, name string) ([]*topology.Field, error) {
	switch field := local.FieldsByName[name]; {
	case name == "":
		return slices.DeleteFunc(slices.Clone(local.Fields), func(field *topology.Field) bool { return !pairing.IsMeasured(field) }), nil
	case field == nil:
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("field %.80q is not in generation %d", name, local.Generation))
	case !pairing.IsMeasured(field):
		return nil, connect.NewError(connect.CodeFailedPrecondition,
			fmt.Errorf(`field %q has no readings to compare: expected an integer or number field with "supersedes": "own"`, name))
	default:
		return []*topology.Field{field}, nil
	}
}

// Caller is the client of one call.
type Caller struct {
	// Authorization is its header, which the other nodes get.
	Authorization string
	// ReserveBytes counts memory until the call ends. It is called on the goroutine of GetDisagreements.
	ReserveBytes func(size int) error
}

// GetDisagreements implements SheafService.GetDisagreements.
func (c *Collector) GetDisagreements(
	ctx context.Context, request *sheafv1.GetDisagreementsRequest, caller Caller,
) (*sheafv1.GetDisagreementsResponse, error) {
	window, windowErr := resolveWindow(request.WindowMs)
	timeout, timeoutErr := resolveDuration("timeoutMs", request.TimeoutMs, defaultTimeout, time.Millisecond, maxTimeout)
	if err := cmp.Or(windowErr, timeoutErr); err != nil {
		return nil, err
	}
	if err := c.calls.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer c.calls.Release(1)
	local := c.getTopology()
	if err := codec.RequireFeature(local, version.Readings); err != nil {
		return nil, err
	}
	fields, err := selectFields(local, request.Field)
	response := &sheafv1.GetDisagreementsResponse{WindowMs: uint32(window.Milliseconds()), Generation: local.Generation}
	if err != nil || len(fields) == 0 {
		return response, err
	}
	run := &collection{Collector: c, Caller: caller, local: local, timeout: timeout}
	run.request = &sheafv1.CollectPairsRequest{Generation: local.Generation, WindowMs: response.WindowMs, Field: request.Field}
	table := newBorderTable(fields)
	if response.UnreachableNodes, err = run.collectCluster(ctx, table); err != nil {
		return nil, err
	}
	response.MissingTileCount = uint32(local.Routes.Len() - table.reportedTileCount)
	limit := int(cmp.Or(request.Limit, defaultLimit))
	if request.IncludeAll {
		limit = math.MaxInt
	}
	for _, field := range fields {
		response.Fields = append(response.Fields, table.explainField(field, limit))
	}
	return response, nil
}

// ServePairs implements SurveyService.CollectPairs.
func (c *Collector) ServePairs(ctx context.Context, request *sheafv1.CollectPairsRequest, send func(*sheafv1.CollectPairsResponse) error) error {
	window, err := resolveWindow(request.WindowMs)
	if err != nil {
		return err
	}
	local := c.getTopology()
	if local.Generation != request.Generation {
		return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("the generation is %d, expected %d", local.Generation, request.Generation))
	}
	return c.visitTiles(ctx, local, window, func(tiles []node.TilePairs) error {
		response := new(sheafv1.CollectPairsResponse)
		for _, tile := range tiles {
			response.Tiles = append(response.Tiles, convertTile(tile, request.Field))
		}
		return send(response)
	})
}

func convertTile(tile node.TilePairs, field string) *sheafv1.TilePairs {
	message := &sheafv1.TilePairs{Tile: tile.Tile.Name}
	for _, summary := range tile.Summaries {
		if field == "" || field == summary.Field.Name {
			message.Summaries = append(message.Summaries, &sheafv1.PairSummary{
				Overlap: summary.Overlap.Name, Strip: summary.Strip.Name, Field: summary.Field.Name, Neighbour: summary.Overlap.Neighbour,
				IsFirst: summary.Overlap.IsCoordinator, IsFirstReversed: summary.IsReversed[0], IsSecondReversed: summary.IsReversed[1],
				Count: summary.Count, Mean: summary.Mean, Variance: summary.Variance, SkewUs: uint64(summary.MeanSkew.Microseconds()),
				Drift: summary.Drift,
			})
		}
	}
	return message
}

// collection is one pass over the nodes.
type collection struct {
	*Collector
	Caller
	local   *topology.Local
	request *sheafv1.CollectPairsRequest
	timeout time.Duration
}

// collectCluster fills table, and returns the nodes whose reports are missing or incomplete.
func (c *collection) collectCluster(ctx context.Context, table *borderTable) (unreachableNodes []string, _ error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	responses, failures := make(chan *sheafv1.CollectPairsResponse), make([]error, len(c.local.Nodes))
	var group sync.WaitGroup
	for index, member := range c.local.Nodes {
		group.Go(func() {
			failures[index] = c.collectNode(ctx, member, func(response *sheafv1.CollectPairsResponse) error {
				responses <- response
				return nil
			})
		})
	}
	go func() {
		group.Wait()
		close(responses)
	}()
	for response := range responses {
		if ctx.Err() != nil {
			continue
		}
		if err := c.ReserveBytes(borderBytes * table.addResponse(response)); err != nil {
			cancel(err)
		}
	}
	for index, err := range failures {
		if err != nil {
			unreachableNodes = append(unreachableNodes, c.local.Nodes[index].Name)
		}
	}
	return unreachableNodes, context.Cause(ctx)
}

var errSilent = errors.New("the node is silent")

func (c *collection) collectNode(ctx context.Context, member *topology.Peer, visit func(*sheafv1.CollectPairsResponse) error) error {
	if member == c.local.Self {
		return c.ServePairs(ctx, c.request, visit)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var silence atomic.Int64
	survey.WatchSilence(ctx, &silence, c.timeout, func() { cancel(errSilent) })
	call := &peer.Call{Address: member.ClientAddress, Authorization: c.Authorization, OnHandshake: func() { silence.Store(0) }}
	call.OnBytes = func(int) error {
		silence.Store(0)
		return nil
	}
	stream, err := c.client.CollectPairs(call.Attach(ctx), c.request)
	if err != nil {
		return err
	}
	defer stream.Close()
	for stream.Receive() {
		silence.Store(math.MinInt64) // The wait for the reports of other nodes is no silence of this one.
		if err := visit(stream.Msg()); err != nil {
			return err
		}
		silence.Store(0)
	}
	return stream.Err()
}
