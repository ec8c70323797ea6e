package workload

// Part of the load goes through the Go client. Each record then covers a whole call with its retries, so the checker's rules
// require that a write applies once, that ErrRefused had no effect, and that a read includes the client's earlier writes.

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
)

const (
	// libraryShare of Options.WritesPerSecond is added through the Go client.
	libraryShare = 0.1
	// libraryRetryTimeout lets the client reach its own verdict before callTimeout ends the call.
	libraryRetryTimeout = callTimeout / 2
)

// ConnectLibrary creates the run's Go client. Call it before RunWriters and before any fault, since the client stays with the first cluster that answers.
func (w *Workload) ConnectLibrary(ctx context.Context, credentialsDirectory string) (err error) {
	config := client.Config{CredentialsDirectory: credentialsDirectory, RetryTimeout: libraryRetryTimeout}
	for _, node := range w.model.File.Nodes {
		config.Seeds = append(config.Seeds, node.ClientAddress)
	}
	w.library, err = client.Connect(ctx, config)
	return err
}

// startLibraryCalls writes until ctx ends, and follows each acknowledgement with a read until readContext ends.
func (w *Workload) startLibraryCalls(ctx, readContext context.Context, group *sync.WaitGroup) {
	// A generator from newRandom would change the other clients' choices for a seed.
	random := rand.New(rand.NewPCG(^w.header.Seed, uint64(len(w.retiredProducers))))
	group.Go(func() {
		startAtRate(ctx, random, libraryShare*w.options.WritesPerSecond, func(random *rand.Rand) {
			if target := w.targets[Choose(random, w.tiles)]; w.findIdleTime() == 0 && w.writeThroughLibrary(ctx, random, target) && readContext.Err() == nil {
				w.readThroughLibrary(ctx, random, target)
			}
		})
	})
}

func (w *Workload) writeThroughLibrary(ctx context.Context, random *rand.Rand, target *target) (isAcknowledged bool) {
	request := &sheafv1.WriteRequest{Tile: target.Name, Writes: w.createWrites(random, target)}
	return w.recordLibraryCall(ctx, history.KindWrite, request, func(ctx context.Context) (proto.Message, error) {
		results, err := w.library.Write(ctx, target.Name, request.Writes...)
		return &sheafv1.WriteResponse{Results: results, Session: w.library.GetSession(target.Name)}, err
	})
}

// readThroughLibrary leaves the session to the client, and records the earliest one that it may send.
func (w *Workload) readThroughLibrary(ctx context.Context, random *rand.Rand, target *target) {
	session := w.library.GetSession(target.Name)
	if len(target.overlaps) > 0 && random.Float64() < overlapReadShare {
		overlap := Choose(random, target.overlaps).Name
		recorded := &sheafv1.ReadOverlapRequest{Tile: target.Name, Overlap: overlap, Session: session}
		w.recordLibraryCall(ctx, history.KindReadOverlap, recorded, func(ctx context.Context) (proto.Message, error) {
			return w.library.ReadOverlap(ctx, &sheafv1.ReadOverlapRequest{Tile: target.Name, Overlap: overlap})
		})
		return
	}
	strips := nameStrips(target.strips)
	recorded := &sheafv1.ReadTileRequest{Tile: target.Name, Strips: strips, Session: session}
	w.recordLibraryCall(ctx, history.KindReadTile, recorded, func(ctx context.Context) (proto.Message, error) {
		return w.library.ReadTilePage(ctx, &sheafv1.ReadTileRequest{Tile: target.Name, Strips: strips})
	})
}

// recordLibraryCall is recordCall for the Go client.
func (w *Workload) recordLibraryCall(ctx context.Context, kind history.Kind, request proto.Message, call func(context.Context) (proto.Message, error)) (hasSucceeded bool) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), callTimeout)
	defer cancel()
	record := &history.Record{Kind: kind, Node: history.LibraryNode, Request: request, Start: w.history.Now()}
	response, err := call(ctx)
	if err == nil {
		record.Response = response
	} else {
		record.Failure = &history.Failure{Code: connect.CodeOf(err), Message: err.Error(), FromNode: connect.IsWireError(err), Refused: errors.Is(err, client.ErrRefused)}
	}
	w.history.Append(record)
	return err == nil
}
