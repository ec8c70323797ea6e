package node

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/core/replication"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Requests hold resolved names and validated values, so that this work stays outside the event
// loop. The node calls a request's Done exactly once, from inside one of its own methods. Done must
// not block or call the node. Results are immutable, and any goroutine may read them.

// Key names one cell of a tile.
type Key struct {
	Strip *topology.LocalStrip
	Field *topology.Field
	Name  string
}

// Write is one write of a WriteRequest.
type Write struct {
	Key
	Value cell.Value
	// HasPrecondition requires the cell's siblings, pending writes included, to be exactly Precondition.
	HasPrecondition bool
	Precondition    []cell.Version
}

// WriteRequest is an atomic group of writes to one tile. Every precondition is checked first, and
// the writes then apply in order.
type WriteRequest struct {
	Tile   *topology.LocalTile
	Writes []Write
	// Producer is "" for a request without retry protection.
	Producer string
	Sequence uint64
	// Done receives an *Error unless the request committed.
	Done func(WriteResults, error)
}

// Cell is the content of one key. Register is empty for a requested key that was never written.
// Key.Strip.AppendSiblings turns it into values.
type Cell struct {
	Key
	Register cell.Register
	// IsSettled is set only by ReadTile.
	IsSettled bool
}

// Status is the outcome of reading an overlap. The numbers equal those of sheaf.v1.OverlapStatus.
type Status uint8

// The statuses.
const (
	StatusAgreed Status = iota + 1
	StatusUnsettled
	StatusHistorical
)

// OverlapState is the status of one overlap.
type OverlapState struct {
	Overlap *topology.LocalOverlap
	Status  Status
	Version uint64
	Reason  agreement.Reason
	// Residual estimates the norm of the coboundary, if HasResidual is set.
	HasResidual bool
	Residual    float64
	ResidualAge time.Duration
	// MessageCount is the number of messages sent and received on the overlap since the node started.
	MessageCount uint64
}

// OverlapResult is the status of one overlap with cells, in no particular order.
type OverlapResult struct {
	OverlapState
	Cells []Cell
}

// ReadOverlapRequest reads one overlap.
type ReadOverlapRequest struct {
	Overlap *topology.LocalOverlap
	Timeout time.Duration
	// AtVersion, unless 0, selects a recently agreed version.
	AtVersion uint64
	Done      func(OverlapResult, error)
}

// ReadTileRequest reads the cells of Strips and Keys, or of the whole tile if both are empty.
type ReadTileRequest struct {
	Tile    *topology.LocalTile
	Strips  []*topology.LocalStrip
	Keys    []Key
	Timeout time.Duration
	IsLocal bool
	// Page is the zero value or a previous TileResult.NextPage of the same request.
	Page Page
	Done func(TileResult, error)
}

// Page is a position in the cells of a tile. It is valid until the node restarts.
type Page struct {
	Incarnation           uint64
	StripIndex, CellIndex uint32
}

// TileResult is one page of a tile, in no particular order.
type TileResult struct {
	Cells    []Cell
	Overlaps []OverlapState
	// NextPage is the zero value on the last page.
	NextPage Page
}

// WatchEvent reports one overlap. Cells holds what changed since its previous event.
type WatchEvent struct {
	OverlapResult
	IsSnapshot bool
	// Expiry is the node time after which an agreed event must be sent as unsettled with
	// ReasonTimeout, because its read began more than the watch's timeout ago.
	Expiry time.Duration
}

// WatchSink receives the events of a watch. Its methods must not block or call the node.
type WatchSink interface {
	// IsFull makes the node hold back events and coalesce them, until ResumeWatch or the next heartbeat.
	IsFull() bool
	// Deliver queues one event.
	Deliver(WatchEvent)
}

// WatchRequest watches overlaps of one tile.
type WatchRequest struct {
	Overlaps          []*topology.LocalOverlap
	Timeout           time.Duration
	HeartbeatInterval time.Duration
	Sink              WatchSink
}

// SurveyRequest checks the node's backups afresh and, if ReadsOverlaps is set, reads every overlap
// of its tiles without cells. It is the node's part of a cluster wave.
type SurveyRequest struct {
	Timeout       time.Duration
	ReadsOverlaps bool
	// MaxAge, unless 0, reuses agreements and backup acknowledgements up to this old.
	MaxAge time.Duration
	Done   func(Survey)
}

// Survey is the result of a SurveyRequest.
type Survey struct {
	Summary
	Backups []BackupState
	// IsRedundant reports that the node has recovered, that every backup is counted and current, and
	// that each overlap has been agreed since the node started.
	IsRedundant bool
	// Overlaps holds every side that the node owns. It is empty while the node recovers.
	Overlaps []OverlapState
}

// BackupState describes one backup of the node.
type BackupState = replication.BackupState
