package replication

import (
	"io"

	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// FrozenLog is a copy of a replica's log, which any goroutine may read. Its last records may not have committed.
type FrozenLog struct {
	Tile  cell.TileID
	Epoch stored.Epoch
	log   pagedLog
}

// GetEnd returns the offset of the log's end, which identifies its content within Epoch.
func (f *FrozenLog) GetEnd() uint64 { return f.log.end }

// GetLength returns the number of bytes that WriteTo writes.
func (f *FrozenLog) GetLength() uint64 { return f.log.getLength() }

// WriteTo implements io.WriterTo.
func (f *FrozenLog) WriteTo(output io.Writer) (byteCount int64, err error) {
	var buffer []byte
	for offset := f.log.start; offset < f.log.end && err == nil; offset += checkpointChunkSize {
		buffer = f.log.read(buffer[:0], offset, min(offset+checkpointChunkSize, f.log.end))
		var writtenCount int
		writtenCount, err = output.Write(buffer)
		byteCount += int64(writtenCount)
	}
	return byteCount, err
}

// Freeze makes the selected tiles' replicas act as if their node were down, until Thaw. It returns the logs of those
// that were not frozen yet, which therefore hold every record that these replicas have acknowledged.
func (h *Host) Freeze(isSelected func(cell.TileID) bool) (logs []FrozenLog) {
	for _, l := range h.logs {
		if l.tile == topology.StateTile || l.route == nil || l.isEmpty() || h.isFrozen[l.tile] || !isSelected(l.tile) {
			continue
		}
		if h.isFrozen == nil {
			h.isFrozen = map[cell.TileID]bool{}
		}
		h.isFrozen[l.tile] = true
		l.becomeBackup(ErrNotOwner)
		l.setLeader(sender{})
		logs = append(logs, FrozenLog{l.tile, l.header.Epoch, l.log.clone()})
	}
	return logs
}

// Thaw makes the frozen replicas look for their owners again.
func (h *Host) Thaw() {
	wasFrozen := h.isFrozen
	h.isFrozen = nil
	for index := 0; wasFrozen != nil && index < len(h.logs); index++ {
		if l := h.logs[index]; wasFrozen[l.tile] {
			l.endElection()
			l.campaign()
		}
	}
}
