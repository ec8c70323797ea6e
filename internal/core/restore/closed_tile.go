package restore

import (
	"errors"
	"fmt"

	"github.com/sarnhold-transit/sheafstore/internal/core/replication"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// ErrMissingParts refuses a part whose predecessors the log lacks, although their commit was reported.
var ErrMissingParts = errors.New("the tile's log has lost parts of the snapshot")

// Status is a tile's answer to the command.
type Status struct {
	// IsClosed reports that the answer is from a ClosedTile which has committed a record since the request.
	IsClosed bool
	// HasWrites is that of the Summary, or reports that the controller has ended the attempt for another tile's.
	HasWrites bool
}

// Host is the node as a ClosedTile sees it.
type Host interface {
	// HandleActivation and HandleDeactivation bracket the owner epoch.
	HandleActivation(*ClosedTile)
	HandleDeactivation(*ClosedTile)
	// EstimateFootprint returns the memory that a tile with size will take once it is open.
	EstimateFootprint(size Size) wire.Footprint
}

// ClosedTile is a tile during one owner epoch of an incomplete restore. It implements replication.StateMachine.
type ClosedTile struct {
	// Owner is nil until Activate.
	*replication.Owner
	ID      cell.TileID
	host    Host
	summary Summary
	// size includes the parts that wait for their commit.
	size Size

	decompressor stored.Decompressor
	compressor   stored.Compressor
	buffer       []byte
}

// NewClosedTile returns a tile that waits for its log.
func NewClosedTile(id cell.TileID, host Host) *ClosedTile { return &ClosedTile{ID: id, host: host} }

// Load implements replication.StateMachine.
func (t *ClosedTile) Load(records []byte) error {
	var record stored.Record
	return codec.VisitFrames(records, func(frame []byte) (err error) {
		t.buffer, err = t.decompressor.Append(t.buffer[:0], frame)
		if err == nil {
			err = record.Decode(t.buffer)
		}
		if err == nil {
			t.summary.ApplyRecord(&record)
			t.size.addRecord(&record, len(t.buffer))
		}
		return err
	})
}

// Activate implements replication.StateMachine.
func (t *ClosedTile) Activate(owner *replication.Owner) {
	t.Owner, t.buffer = owner, nil
	t.host.HandleActivation(t)
}

// Deactivate implements replication.StateMachine.
func (t *ClosedTile) Deactivate() { t.host.HandleDeactivation(t) }

// PrepareSend implements replication.StateMachine.
func (t *ClosedTile) PrepareSend(bool) {}

// PrepareHeartbeat implements replication.StateMachine.
func (t *ClosedTile) PrepareHeartbeat() {}

// PrepareHandover implements replication.StateMachine.
func (t *ClosedTile) PrepareHandover() {}

// Measure implements replication.Measurable. It reserves the cells that the tile loads when it opens, which nothing can refuse then.
func (t *ClosedTile) Measure() wire.Footprint { return t.host.EstimateFootprint(t.size) }

// HasWrites is that of the Summary.
func (t *ClosedTile) HasWrites() bool { return t.summary.HasWrites() }

type finishFunc func(error)

func (f finishFunc) Finish(err error) { f(err) }

// Inspect commits an empty record, and then passes done the status.
func (t *ClosedTile) Inspect(done func(Status, error)) {
	t.commitRecord(&stored.Record{Type: stored.RecordCells}, done)
}

// LoadPart commits a valid part unless the log has it, and then passes done the status.
func (t *ClosedTile) LoadPart(part *Part, done func(Status, error)) {
	switch partCount := t.summary.progress.PartCount; {
	case part.Index < partCount:
		t.Inspect(done)
		return
	case part.Index > partCount || t.summary.IsComplete():
		done(Status{}, fmt.Errorf("%w: it holds %d, expected %d", ErrMissingParts, partCount, part.Index))
		return
	}
	if err := t.CheckWritable(); err != nil {
		done(Status{}, err)
		return
	}
	// An abort may have removed the previous part, so none refers to another.
	t.compressor.Reset()
	for _, record := range part.Records {
		t.buffer = t.compressor.Append(t.buffer[:0], record)
		t.Append(t.buffer, finishFunc(func(error) {}))
	}
	size := part.Measure()
	t.buffer, t.size = nil, Size{t.size.EncodedBytes + size.EncodedBytes, t.size.CellCount + size.CellCount}
	progress := stored.RestoreProgress{PartCount: part.Index + 1, IsComplete: part.IsLast}
	t.appendRecord(&stored.Record{Type: stored.RecordRestore, Restore: progress}, func(status Status, err error) {
		if err != nil {
			t.size = Size{t.size.EncodedBytes - size.EncodedBytes, t.size.CellCount - size.CellCount}
		} else if part.IsLast {
			// The log is as short as a rewrite would make it, so the next owner epoch need not begin one.
			t.CompleteRewrite(t.GetRetention().Start)
		}
		done(status, err)
	})
}

func (t *ClosedTile) commitRecord(record *stored.Record, done func(Status, error)) {
	if err := t.CheckWritable(); err != nil {
		done(Status{}, err)
		return
	}
	t.appendRecord(record, done)
}

// appendRecord needs no compression, since record has neither cells nor receipts.
func (t *ClosedTile) appendRecord(record *stored.Record, done func(Status, error)) {
	t.Append(record.Append(nil), finishFunc(func(err error) {
		if err != nil {
			done(Status{}, err)
			return
		}
		t.summary.ApplyRecord(record)
		done(Status{IsClosed: true, HasWrites: t.summary.HasWrites()}, nil)
	}))
}
