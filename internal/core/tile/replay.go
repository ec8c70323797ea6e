package tile

import (
	"math/rand/v2"

	"github.com/sarnhold-transit/sheafstore/internal/core/definitions"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// maxReplayedReceiptBytes is about the size of the receipts in one record of Replay.ListProducerRecords.
const maxReplayedReceiptBytes = 32 << 10

// Replay loads a tile's log outside a node, exactly as a new owner would. Two of them share no mutable state.
type Replay struct{ content tileContent }

// NewReplay returns an empty tile. local and definition must be those of state.
func NewReplay(state *clusterstate.State, local *topology.Local, definition *topology.LocalTile) *Replay {
	clock := new(timer.Clock)
	host := &Host{Options: Options{
		Settings: NewSettings(), Clock: clock, Random: rand.New(rand.NewPCG(0, 0)),
		Installed: &definitions.Installer{Local: local, State: state}, Store: section.NewStore(local, clock),
	}}
	return &Replay{host.newContent(definition)}
}

// Load applies the next whole records of the log. observe, unless nil, sees each before it is applied, and must not retain its arguments.
func (r *Replay) Load(records []byte, observe func(*stored.Record, []section.Update)) error {
	r.content.observeRecord = observe
	return r.content.Load(records)
}

// Strips returns the cells and watermarks.
func (r *Replay) Strips() []*section.Strip { return r.content.section.Strips }

// HasDroppedCells reports that the log has cells which the topology does not define.
func (r *Replay) HasDroppedCells() bool { return r.content.section.HasDroppedCells }

// IsJoining reports that the log may lack the cutoff of strip.
func (r *Replay) IsJoining(strip *section.Strip) bool { return r.content.purger.IsJoining(strip) }

// GetCutoff returns the timestamp above which the tile writes strip.
func (r *Replay) GetCutoff(strip *section.Strip) uint64 {
	return max(r.content.purger.GetMinTimestamp(strip), 1) - 1
}

// ListProducerRecords returns the records with which a log rewrite would restate the tile's producers.
func (r *Replay) ListProducerRecords() []stored.Record {
	records := r.content.producers.ListExpiryRecords()
	for _, p := range r.content.producers.ListProducers() {
		for sequence, isComplete := uint64(0), false; !isComplete; {
			var record stored.Record
			record, isComplete = p.MakeRewriteRecord(sequence, maxReplayedReceiptBytes)
			if count := len(record.Receipts); count > 0 {
				records, sequence = append(records, record), record.Receipts[count-1].Sequence+1
			}
		}
	}
	return records
}
