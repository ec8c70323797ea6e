package tile

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/core/coverage"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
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
	// ObservedAtMs, unless 0, refuses the request if a write that this one would supersede has a higher one.
	ObservedAtMs uint64
	// HasPrecondition requires the cell's siblings, pending writes included, to be exactly Precondition.
	// Each origin there is the topology.NewTileID of a name.
	HasPrecondition bool
	// IsCheck leaves the key unchanged.
	IsCheck      bool
	Precondition []cell.Version
}

// WriteRequest is an atomic group of writes to one tile. Every precondition is checked first, and
// the writes then apply in order.
type WriteRequest struct {
	Tile   *topology.LocalTile
	Writes []Write
	// Token is the name of the caller's token, or "".
	Token string
	// Producer is "" for a request without retry protection.
	Producer string
	Sequence uint64
	// AfterSequences refuses the request unless each of these sequences of Producer is committed or pending.
	AfterSequences []uint64
	// ExclusiveStrip, unless nil, makes the request a claim on that strip. Source, unless "", names the tile that has
	// forwarded the claim. The values are then in its coordinates.
	ExclusiveStrip *topology.LocalStrip
	Source         string
	// Refusal, unless nil, says why the present topology does not admit Writes, whose keys may then have only names.
	// It answers the request unless Sequence has an outcome already.
	Refusal *Error
	// Position is set before Done reports a commit. A replica that knows its log to be committed up to there has the request.
	Position uint64
	// Done receives an *Error unless the request committed.
	Done func(WriteResults, error)
	// arrivedAt is the time of Host.Write.
	arrivedAt time.Duration
	// digest is 0 unless PrepareDigest has been called.
	digest uint64
}

// WriteResults holds the results of a committed request.
type WriteResults = stored.Results

// Cell is the content of one key. Register is empty for a requested key that was never written.
// Key.Strip.AppendSiblings turns it into values.
type Cell struct {
	Key
	Register cell.Register
	// ChangeNumber, unless 0, is section.Cell.GetChangeNumber of Register.
	ChangeNumber uint64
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
	// ConflictCount is the number of cells with conflicts that the tile holds now. Only an OverlapSurvey sets it.
	ConflictCount uint32
}

// OverlapResult is the status of one overlap with cells, in no particular order.
type OverlapResult struct {
	OverlapState
	Cells []Cell
	// buffer is nil unless it backs Cells.
	buffer *cellBuffer
}

// Consistency says what a read accepts if the node cannot confirm that it owns the tile. Such an answer is
// unsettled. With the zero value the read fails instead.
type Consistency struct {
	// MinPosition, unless 0, accepts a state that includes the write with this WriteRequest.Position.
	MinPosition uint64
	// AllowsStale accepts any state that MinPosition does not rule out.
	AllowsStale bool
	// IsReplicaRead lets a node that is not the owner answer from its replica.
	IsReplicaRead bool
}

// ReadOverlapRequest reads one overlap.
type ReadOverlapRequest struct {
	Consistency
	Overlap *topology.LocalOverlap
	Timeout time.Duration
	// AtVersion, unless 0, selects a recently agreed version.
	AtVersion uint64
	Done      func(OverlapResult, error)
}

// ReadTileRequest reads the cells of Strips and Keys, or of the whole tile if both are empty.
type ReadTileRequest struct {
	Consistency
	Tile    *topology.LocalTile
	Strips  []*topology.LocalStrip
	Keys    []Key
	Timeout time.Duration
	IsLocal bool
	// IsProbe keeps a request with neither Strips nor Keys from reading every strip.
	IsProbe bool
	// Page is the zero value or a previous ReadTileResult.NextPage of the same request.
	Page Page
	Done func(ReadTileResult, error)
}

// Page is a position in the cells of a tile. It is valid until the tile's owner changes.
type Page struct {
	Incarnation           uint64
	StripIndex, CellIndex uint32
}

// ReadTileResult is one page of a tile, in no particular order.
type ReadTileResult struct {
	Cells    []Cell
	Overlaps []OverlapState
	// IsUnconfirmed is not set before the finalization, since the previous release cannot forward it in JSON.
	IsUnconfirmed bool
	// NextPage is the zero value on the last page.
	NextPage Page
	// buffer is nil unless it backs Cells.
	buffer *cellBuffer
}

// WatchEvent reports one overlap. Cells holds what changed since its previous event.
type WatchEvent struct {
	OverlapResult
	IsSnapshot bool
	// Digest identifies the cells that the watcher has after this event.
	Digest uint64
	// Expiry is the node time after which an agreed event must be sent as unsettled with
	// ReasonTimeout, because its read began more than the watch's timeout ago.
	Expiry time.Duration
	// PreviousAgreedAt is when the latest read began that agreed the previous event's version without an event, or 0.
	PreviousAgreedAt time.Duration
	// Coverage has a report for each wide strip of the overlap's topology.Selection, unless the event only withdraws an agreement.
	Coverage []coverage.Report
}

// WatchSink receives the events of a watch. Its methods must not block or call the node.
type WatchSink interface {
	// IsFull makes the node hold back events and coalesce them, until ResumeWatch or the next heartbeat.
	IsFull() bool
	// Deliver queues one event.
	Deliver(WatchEvent)
	// End reports that the node no longer owns the tile. No event follows.
	End(error)
}

// WatchRequest watches overlaps of one tile.
type WatchRequest struct {
	Tile     *topology.LocalTile
	Overlaps []*topology.LocalOverlap
	// Selections is empty or parallel to Overlaps, which may then have private ones.
	Selections        []topology.Selection
	Timeout           time.Duration
	HeartbeatInterval time.Duration
	// ResumeDigests is empty or parallel to Overlaps. A first event with that WatchEvent.Digest has no cells.
	ResumeDigests []uint64
	// ResumesWithChanges lets a first event with another digest list the changes since, instead of a snapshot.
	ResumesWithChanges bool
	Sink               WatchSink
	// IsMemoryExhausted, unless nil, holds back the first event of a large overlap.
	IsMemoryExhausted func() bool
}
