package client

import (
	"context"
	"hash/maphash"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
)

// maxRequestBytes is a node's limit for one request. A larger one would end the whole connection.
const maxRequestBytes = 4 << 20

var keyHashSeed = maphash.MakeSeed()

func hashKey(write *sheafv1.Write) uint64 {
	return maphash.Comparable(keyHashSeed, [3]string{write.GetStrip(), write.GetField(), write.GetKey()})
}

// WriteCallback receives the result of each write of a request, or an error that matches ErrRefused
// or ErrUnknownOutcome. It must not block, since it delays the other responses of the same node. It
// may call WriteAsync.
type WriteCallback func(results []*sheafv1.WriteResult, err error)

// Write applies writes to the tile atomically, and returns once they are durable on two machines.
// An error matches ErrRefused or ErrUnknownOutcome.
func (c *Client) Write(ctx context.Context, tile string, writes ...*sheafv1.Write) ([]*sheafv1.WriteResult, error) {
	var results []*sheafv1.WriteResult
	done := make(chan error, 1)
	c.WriteAsync(ctx, tile, writes, func(writeResults []*sheafv1.WriteResult, err error) {
		results = writeResults
		done <- err
	})
	select {
	case err := <-done:
		return results, err
	case <-ctx.Done():
	}
	select {
	case err := <-done:
		return results, err
	default:
		return nil, newWriteError(convertContextError(ctx), true)
	}
}

// WriteAsync queues an atomic request and calls done exactly once, possibly before it returns. It
// blocks only to look up a tile that has no route. The caller may reuse writes once it returns. The
// end of ctx prevents further attempts; it does not interrupt one. Small requests that have to wait may share their
// attempts, which are then repeated until the contexts of all have ended.
//
// Requests that write the same key of a tile take effect in the order of their calls, also across
// retries and changes of the tile's owner. A request with a precondition that could only be retried out of
// that order fails with ErrRefused.
func (c *Client) WriteAsync(ctx context.Context, tile string, writes []*sheafv1.Write, done WriteCallback) {
	request, err := c.newWriteRequest(ctx, tile, writes)
	if err == nil {
		request.done = done
		err = request.writer.submit(request)
	}
	if err != nil {
		done(nil, newWriteError(err, false))
	}
}

// GetSession returns the session of this client's latest write to the tile, or "". The client's own reads carry it
// by themselves; another client that puts it in a read sees that write too.
func (c *Client) GetSession(tile string) string {
	if route := c.router.table.Load().routesByTile[tile]; route != nil {
		return route.getSession()
	}
	return ""
}

// writeRequest is one call of WriteAsync. After submit, its writer's mutex guards it.
type writeRequest struct {
	ctx      context.Context
	callTime time.Time
	done     WriteCallback
	writer   *tileWriter
	// body is the encoded sheafv1.WriteRequest without producer_id and sequence.
	body []byte
	// keyHashes identifies the keys written. A collision only orders two independent requests.
	keyHashes []uint64
	// inlineKeyHash backs keyHashes for a single write.
	inlineKeyHash   [1]uint64
	hasPrecondition bool
	hasOnlyDeletes  bool
	// isSharedClaim reports a claim that uses the producers of the tile's ordinary requests; see fieldRoutes and mayBeSharedClaim.
	// isCountedByFences reports that the tile which counts the request is known to be that of its writer's fences.
	isSharedClaim, isCountedByFences bool
	// claimStrip is "" unless the request is known to be a claim, or is a fence for that strip's deciding tile.
	claimStrip string
	// isCountedElsewhere reports that the latest answer is a deciding tile's, which fences no other request of the tile's ordinary writer.
	isCountedElsewhere bool
	// strips names each strip written, and inlineStrip backs it for a single one.
	strips      []string
	inlineStrip [1]string
	mergeClass  mergeClass
	// members is nil unless this request stands for those calls.
	members []*writeRequest
	// isFenced reports that a higher sequence had committed when the latest attempt of such a request began.
	isFenced bool
	// fencedRequest is nil unless this request is a fence that the client sends ahead of that one.
	fencedRequest *writeRequest
	// fenceError is the error of a fence of this request that has failed permanently.
	fenceError error

	// callIndex orders the requests of a tile.
	callIndex uint64
	// producer is nil while the request has no sequence.
	producer *producer
	sequence uint64
	// hasExpiredID reports that the tile which counts the request has refused the ID of producer, and so applies no further attempt.
	hasExpiredID bool
	// predecessors holds, for each key, the latest request that had a sequence when this one took its own.
	// One that fails is replaced by its own predecessors.
	predecessors      []*writeRequest
	inlinePredecessor [1]*writeRequest
	// isRepeated is set while an attempt of a retry round repeats the sequence.
	isRepeated bool
	// target is that of the latest attempt.
	target *target
	// connection carries the latest attempt, which began at attemptedAt. That is zero once the attempt has ended.
	connection  *connection
	attemptedAt time.Time
	// mayHaveCommitted is set while the outcome of an attempt is unknown. hasUnrefusedAttempt is set with it, unless
	// the only reason is that a proxy may have repeated a refused attempt.
	mayHaveCommitted, hasUnrefusedAttempt bool
	lastError                             error
	// wasProxied is set once an attempt through a proxy has failed.
	wasProxied bool
	// withdrawal is nil unless body has been replaced by one without writes.
	withdrawal *withdrawal
}

// isProxied reports whether the latest attempt was an HTTP request to an address that is not known to be a node's.
func (r *writeRequest) isProxied() bool {
	return r.connection.isDeclined.Load() && !r.writer.client.router.table.Load().hasNode(r.connection.address)
}

// nodeDependentCodes holds the permanent refusals that one node may send for a request that another accepts.
var nodeDependentCodes = []connect.Code{connect.CodeOutOfRange, connect.CodeNotFound, connect.CodeUnauthenticated}

// recordFailure takes the error of an attempt.
//
// A proxy may deliver an attempt twice and pass on only the second answer. A refusal that depends on the node's state,
// topology or tokens says nothing of the first delivery, whereas an owner looks the sequence up before it refuses the content.
func (r *writeRequest) recordFailure(err error, isRefused bool) {
	// A refusal covers only its own attempt, but aborted says that the sequence never committed.
	code := connect.CodeOf(err)
	r.lastError, r.hasUnrefusedAttempt = err, !isRefused || r.hasUnrefusedAttempt && code != connect.CodeAborted
	r.wasProxied = r.wasProxied || r.isProxied()
	refusal, isExpiry := parseExpiry(err)
	switch {
	case r.hasUnrefusedAttempt:
		r.mayHaveCommitted = true
	case !connect.IsWireError(err) || isExpiry && !refusal.mayCover(r.callTime):
	case slices.Contains(nodeDependentCodes, code) || code != connect.CodeAborted && isTransient(err):
		r.mayHaveCommitted = r.mayHaveCommitted || r.isProxied()
	default:
		r.mayHaveCommitted = false
	}
}

func (c *Client) newWriteRequest(ctx context.Context, tile string, writes []*sheafv1.Write) (*writeRequest, error) {
	request := &writeRequest{ctx: ctx}
	if err := c.checkContext(ctx); err != nil {
		return nil, err
	}
	var err error
	if request.writer, err = c.getTileWriter(ctx, tile); err != nil {
		return nil, err
	}
	if err = c.routeClaim(request, writes); err != nil {
		return nil, err
	}
	message := &sheafv1.WriteRequest{Tile: tile, Writes: writes, ExclusiveStrip: request.writer.exclusiveStrip}
	if request.body, err = proto.Marshal(message); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if size := len(request.body) + maxSequenceFieldsBytes; size > maxRequestBytes {
		return nil, newCodedError(connect.CodeInvalidArgument, "request size is %d bytes, expected at most %d (4 MiB)", size, maxRequestBytes)
	}
	request.callTime, request.strips = time.Now(), request.inlineStrip[:0]
	request.keyHashes = request.inlineKeyHash[:0]
	if len(writes) > 1 {
		request.keyHashes = make([]uint64, 0, len(writes))
	}
	for _, write := range writes {
		if !write.GetCheckOnly() {
			request.keyHashes = append(request.keyHashes, hashKey(write))
		}
		if !slices.Contains(request.strips, write.GetStrip()) {
			request.strips = append(request.strips, write.GetStrip())
		}
		request.hasPrecondition = request.hasPrecondition || write.GetPrecondition() != nil
	}
	request.hasOnlyDeletes = len(writes) > 0 && !slices.ContainsFunc(writes, func(write *sheafv1.Write) bool { return !write.GetDelete() })
	request.mergeClass = request.writer.classifyRequest(request, writes)
	return request, nil
}

// newFence returns a request without writes, which has the context, the time and the call order of r. The deciding tile of
// claimStrip counts it, unless that is "".
func (r *writeRequest) newFence(claimStrip string) *writeRequest {
	body, _ := proto.Marshal(&sheafv1.WriteRequest{Tile: r.writer.route.tile, ExclusiveStrip: claimStrip}) // As in r.
	return &writeRequest{
		ctx: r.ctx, callTime: r.callTime, writer: r.writer, callIndex: r.callIndex, body: body, fencedRequest: r, claimStrip: claimStrip,
		done: func([]*sheafv1.WriteResult, error) {},
	}
}

// checkContext returns an error if ctx has ended or the client is closed.
func (c *Client) checkContext(ctx context.Context) error {
	switch {
	case c.ctx.Err() != nil:
		return connect.NewError(connect.CodeCanceled, ErrClosed)
	case ctx.Err() != nil:
		return convertContextError(ctx)
	default:
		return nil
	}
}

func (c *Client) getTileWriter(ctx context.Context, tile string) (*tileWriter, error) {
	writer, isCached := c.tileWriters.Load(tile)
	if !isCached {
		route, err := c.router.resolveTile(ctx, tile)
		if err != nil {
			return nil, err
		}
		writer, _ = c.tileWriters.LoadOrStore(tile, newTileWriter(c, route))
	}
	return writer.(*tileWriter), nil
}
