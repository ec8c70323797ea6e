package node

import (
	"fmt"

	"github.com/sarnhold-transit/sheafstore/internal/core/tile"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// A driver submits the requests of clients through this package alone.

type (
	// Key is documented in package tile.
	Key = tile.Key
	// Write is documented in package tile.
	Write = tile.Write
	// WriteRequest is documented in package tile.
	WriteRequest = tile.WriteRequest
	// WriteResults is documented in package tile.
	WriteResults = tile.WriteResults
	// Cell is documented in package tile.
	Cell = tile.Cell
	// Status is documented in package tile.
	Status = tile.Status
	// OverlapState is documented in package tile.
	OverlapState = tile.OverlapState
	// OverlapResult is documented in package tile.
	OverlapResult = tile.OverlapResult
	// Consistency is documented in package tile.
	Consistency = tile.Consistency
	// ReadOverlapRequest is documented in package tile.
	ReadOverlapRequest = tile.ReadOverlapRequest
	// ReadTileRequest is documented in package tile.
	ReadTileRequest = tile.ReadTileRequest
	// Page is documented in package tile.
	Page = tile.Page
	// TileResult is documented in package tile.
	TileResult = tile.ReadTileResult
	// Watch is documented in package tile.
	Watch = tile.Watch
	// WatchEvent is documented in package tile.
	WatchEvent = tile.WatchEvent
	// WatchSink is documented in package tile.
	WatchSink = tile.WatchSink
	// WatchRequest is documented in package tile.
	WatchRequest = tile.WatchRequest
	// Code is documented in package tile.
	Code = tile.Code
	// Error is documented in package tile.
	Error = tile.Error
)

// Package tile documents these constants.
const (
	StatusAgreed           = tile.StatusAgreed
	StatusUnsettled        = tile.StatusUnsettled
	StatusHistorical       = tile.StatusHistorical
	MaxPrefetchCount       = tile.MaxPrefetchCount
	CodeInvalidArgument    = tile.CodeInvalidArgument
	CodeNotFound           = tile.CodeNotFound
	CodeAlreadyExists      = tile.CodeAlreadyExists
	CodeResourceExhausted  = tile.CodeResourceExhausted
	CodeFailedPrecondition = tile.CodeFailedPrecondition
	CodeAborted            = tile.CodeAborted
	CodeOutOfRange         = tile.CodeOutOfRange
	CodeUnavailable        = tile.CodeUnavailable
)

// PrefetchWrites loads the cells of requests into the processor's cache.
func (n *Node) PrefetchWrites(requests []*WriteRequest) { n.tiles.PrefetchWrites(requests) }

// Write submits a write request.
func (n *Node) Write(request *WriteRequest) { n.tiles.Write(request) }

// ReadOverlap submits a read of one overlap.
func (n *Node) ReadOverlap(request *ReadOverlapRequest) { n.tiles.ReadOverlap(request) }

// ReadTile submits a read of one tile.
func (n *Node) ReadTile(request *ReadTileRequest) { n.tiles.ReadTile(request) }

// StartWatch starts a watch, or returns an *Error.
func (n *Node) StartWatch(request *WatchRequest) (*Watch, error) { return n.tiles.StartWatch(request) }

// ResumeWatch reports that the watch's sink is no longer full.
func (n *Node) ResumeWatch(watch *Watch) { n.tiles.ResumeWatch(watch) }

// RepeatWatchStatus reports that an agreed event of the overlap was sent as unsettled.
func (n *Node) RepeatWatchStatus(watch *Watch, overlap *topology.LocalOverlap, isUrgent bool) {
	n.tiles.RepeatWatchStatus(watch, overlap, isUrgent)
}

// ReportLargeEventSent reports that a large event has left the watch's sink.
func (n *Node) ReportLargeEventSent(watch *Watch) { n.tiles.ReportLargeEventSent(watch) }

// StopWatch ends a watch.
func (n *Node) StopWatch(watch *Watch) { n.tiles.StopWatch(watch) }

// IsServing reports whether the node believes that it owns the tile of definition, which may be nil.
func (n *Node) IsServing(definition *topology.LocalTile) bool { return n.tiles.IsServing(definition) }

// InspectTiles returns the node's tiles, for the simulator's checks and measurements.
func (n *Node) InspectTiles() *tile.Host { return n.tiles }

// InspectReplicas returns the tiles of which the node holds a log, for the simulator's checks.
func (n *Node) InspectReplicas() []cell.TileID { return n.host.ListStoredTiles() }

// NewNotOwnerError implements tile.Node. It refuses a request for a tile that the node does not serve.
func (n *eventHandler) NewNotOwnerError(definition *topology.LocalTile) *Error {
	name := n.installed.Local.Self.Name
	err := tile.NewRefusal(CodeUnavailable, "node %q does not own tile %q", name, definition.Name)
	err.IsNotOwner = true
	if n.err != nil {
		err.Message = fmt.Sprintf("node %q has stopped: %v", name, n.err)
	} else if n.judge.Refusal() != "" {
		err.Message += ": " + n.judge.Refusal()
	} else if n.abandonment.IsFenced() {
		err.Message += ": " + fenceDetail
	} else if n.creator != nil {
		err.Message += ": " + (*Node)(n).describeMissingState()
	} else if state := n.installed.State; state.IsRestoring() {
		err.Message += ": " + state.Restore.Describe()
	} else if detail := n.host.GetLog(definition.ID).DescribeWait(); detail != "" {
		err.Message += ": " + detail
	} else if n.health.IsUnhealthy() {
		err.Message += ", and is unhealthy: " + n.health.Detail
	}
	return err
}
