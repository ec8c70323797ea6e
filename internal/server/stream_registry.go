package server

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/access"
)

// forcedEndDelay lets an ended stream answer the writes that it has submitted, which take 2 s at most. Then its context is cancelled.
const forcedEndDelay = 3 * time.Second

// interruptionDelay leaves a cancelled handler a second to send its error.
const interruptionDelay = forcedEndDelay + time.Second

// streamRegistry holds the open streams and multiplexed connections of a cluster with credentials, and ends those whose token no
// longer permits them.
//
// A stream is checked after it is registered, and a tile while the mutex of its stream is held, each against the state of that
// moment. A change therefore either precedes that check, or finds the stream and the tile when run checks them all.
type streamRegistry struct {
	server *Server
	start  sync.Once

	mutex   sync.Mutex
	streams map[*openStream]struct{}
}

// openStream is one entry of a streamRegistry.
type openStream struct {
	server *Server
	// permission ends, with the refusal as its cause, when the token no longer permits the stream. withLifetime follows it.
	permission    context.Context
	endPermission context.CancelCauseFunc
	cancelRequest context.CancelCauseFunc

	mutex  sync.Mutex
	bearer string
	token  *access.Token
	// tiles holds those that the stream has watched, if the token's scope has labels.
	tiles map[string]struct{}
}

// open returns the context for the rest of the request. The caller must call close.
func (r *streamRegistry) open(ctx context.Context, bearer string, token *access.Token) (context.Context, *openStream) {
	r.start.Do(func() { go r.run() })
	stream := &openStream{server: r.server, bearer: bearer, token: token}
	stream.permission, stream.endPermission = context.WithCancelCause(context.Background())
	ctx, stream.cancelRequest = context.WithCancelCause(ctx)
	r.mutex.Lock()
	r.streams[stream] = struct{}{}
	r.mutex.Unlock()
	stream.check()
	return ctx, stream
}

func (r *streamRegistry) close(stream *openStream) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.streams, stream)
	stream.cancelRequest(nil)
}

// run checks every stream after each change of the tokens, the topology or the credentials, until the server's lifetime ends.
func (r *streamRegistry) run() {
	type inputs struct {
		tokens           *access.Set
		documentRevision uint64
		credentials      string
	}
	s := r.server
	for checked := (inputs{}); s.lifetime.Err() == nil; {
		hasUpdate, hasNewCredentials := s.owners.GetUpdateSignal(), s.security.GetChangeSignal()
		local := s.owners.Topology()
		if current := (inputs{local.Tokens, local.DocumentRevision, s.security.Node().Digest}); current != checked {
			checked = current
			r.checkStreams()
		}
		select {
		case <-hasUpdate:
		case <-hasNewCredentials:
		case <-s.lifetime.Done():
		}
	}
}

func (r *streamRegistry) checkStreams() {
	r.mutex.Lock()
	streams := slices.Collect(maps.Keys(r.streams))
	r.mutex.Unlock()
	for _, stream := range streams {
		stream.check()
	}
}

// check ends the stream unless its token still permits it.
func (o *openStream) check() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	token, err := o.server.authenticate(o.bearer)
	if err == nil && token.Role < o.token.Role {
		err = errUnauthenticated
	}
	if err == nil {
		// A removed tile ends only its own watches. Its name is checked again if a tile is added under it.
		local := o.server.owners.Topology()
		isRemoved := func(tile string) bool { return local.GetRouteByName(tile) == nil }
		err = checkTiles(token, local, slices.DeleteFunc(slices.Collect(maps.Keys(o.tiles)), isRemoved))
	}
	if err != nil && o.permission.Err() == nil {
		o.endPermission(err)
		time.AfterFunc(forcedEndDelay, func() { o.cancelRequest(err) })
	}
}

func (o *openStream) replaceToken(bearer string, token *access.Token) {
	o.mutex.Lock()
	o.bearer, o.token = bearer, token
	o.mutex.Unlock()
	o.check()
}

// addTiles returns a refusal unless the token's scope includes the tiles.
func (o *openStream) addTiles(tiles []string) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	err := checkTiles(o.token, o.server.owners.Topology(), tiles)
	if err != nil || len(o.token.Scope.Labels) == 0 {
		return err
	}
	if o.tiles == nil {
		o.tiles = map[string]struct{}{}
	}
	for _, tile := range tiles {
		o.tiles[tile] = struct{}{}
	}
	return nil
}

// removeTile follows the end of the stream's only use of a tile.
func (o *openStream) removeTile(tile string) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	delete(o.tiles, tile)
}

// interruptAtRevocation ends the transfers of current once the token no longer permits them. A handler that is blocked in one
// does not see its context.
func (o *openStream) interruptAtRevocation(current *call) (stop func() bool) {
	return context.AfterFunc(o.permission, func() {
		time.AfterFunc(interruptionDelay, current.writer.interrupt)
		if current.body.stream != nil {
			_ = current.body.Close() // The blocked read returns the refusal.
		}
	})
}

// cancelAtRevocation is the part of withLifetime that ends a stream whose token no longer permits it.
func cancelAtRevocation(ctx context.Context, cancel context.CancelCauseFunc) (stop func() bool) {
	stream := getCaller(ctx).stream
	if stream == nil {
		return func() bool { return false }
	}
	return context.AfterFunc(stream.permission, func() { cancel(context.Cause(stream.permission)) })
}
