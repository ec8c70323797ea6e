package replication

import (
	"fmt"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

const (
	// maxAncestors bounds a header. A replica that missed more epochs receives the whole log again.
	maxAncestors = 12
	// checkpointChunkSize is the number of log bytes in one entry of a checkpoint.
	checkpointChunkSize = 256 << 10
)

// replica is one copy of one tile's log, as it will be on disk after the pending group commits.
type replica struct {
	fence stored.Fence
	// format2MinEpoch is from a release in stored format 2, whose cluster state holds no minimum epochs.
	format2MinEpoch uint64
	header          stored.Header
	rewriteEnd      uint64
	// commitEnd is an offset up to which the log is known to be committed. It is stored only lazily.
	commitEnd uint64
	log       pagedLog
	// stagingArea holds the bytes of an incomplete splice.
	stagingArea pagedLog
}

func (r *replica) isEmpty() bool { return r.header.Epoch.Number == 0 }

func (r *replica) getRetention() stored.Retention {
	return stored.Retention{Start: r.log.start, RewriteEnd: r.rewriteEnd}
}

func (r *replica) getState() wire.LogState {
	return wire.LogState{Header: r.header, Retention: r.getRetention(), End: r.log.end}
}

func (r *replica) raiseCommitEnd(end uint64) { r.commitEnd = max(r.commitEnd, min(end, r.log.end)) }

// apply performs an entry. It is the only way in which a backup's replica changes, at run time and in replay.
func (r *replica) apply(entry *stored.Entry) error {
	isValid := true
	switch entry.Type {
	case stored.EntryFence:
		isValid, r.fence = entry.Fence.Number >= r.fence.Number, entry.Fence
	case stored.EntryMinEpoch:
		r.format2MinEpoch = entry.MinEpoch
	case stored.EntryStage:
		if isValid = r.truncateStagingArea(entry); isValid {
			r.stagingArea.append(entry.Data)
		}
	case stored.EntryInstall:
		if entry.Offset == entry.Start {
			r.log = newPagedLog(entry.Start)
		}
		isValid = r.log.start == entry.Start && entry.Start <= entry.Offset && entry.Offset <= r.log.end && entry.Header.Epoch.Number <= r.fence.Number
		if isValid = isValid && r.truncateStagingArea(entry); isValid {
			r.log.truncate(entry.Offset)
			r.log.moveFrom(&r.stagingArea)
			r.log.append(entry.Data)
			r.header, r.rewriteEnd, r.commitEnd = entry.Header, entry.RewriteEnd, min(r.commitEnd, entry.Offset)
		}
	case stored.EntryAppend:
		if isValid = entry.Offset == r.log.end; isValid {
			r.log.append(entry.Data)
			r.raiseCommitEnd(entry.CommitEnd)
		}
	case stored.EntryTrim:
		if isValid = r.log.start <= entry.Start && entry.RewriteEnd <= r.log.end; isValid {
			r.log.trim(entry.Start)
			r.rewriteEnd = entry.RewriteEnd
		}
	}
	if !isValid {
		return fmt.Errorf("entry type %d with start %d and offset %d does not fit the log [%d, %d) of tile %x with fence %d: %w",
			entry.Type, entry.Start, entry.Offset, r.log.start, r.log.end, entry.Tile, r.fence.Number, codec.ErrMalformed)
	}
	return nil
}

// visitEntries yields entries that recreate r, and reports whether yield accepted them all. It reuses buffer.
func (r *replica) visitEntries(tile cell.TileID, buffer []byte, yield func(*stored.Entry) bool) bool {
	if !yield(&stored.Entry{Type: stored.EntryFence, Tile: tile, Fence: r.fence}) ||
		r.format2MinEpoch != 0 && !yield(&stored.Entry{Type: stored.EntryMinEpoch, Tile: tile, MinEpoch: r.format2MinEpoch}) ||
		!yield(&stored.Entry{Type: stored.EntryInstall, Tile: tile, Header: r.header, Retention: r.getRetention(), Offset: r.log.start}) {
		return false
	}
	for offset := r.log.start; offset < r.log.end; offset += checkpointChunkSize {
		data := r.log.read(buffer[:0], offset, min(offset+checkpointChunkSize, r.log.end))
		if !yield(&stored.Entry{Type: stored.EntryAppend, Tile: tile, Offset: offset, CommitEnd: r.commitEnd, Data: data}) {
			return false
		}
	}
	area := &r.stagingArea
	for offset := area.start; offset < area.end; offset += checkpointChunkSize {
		data := area.read(buffer[:0], offset, min(offset+checkpointChunkSize, area.end))
		if !yield(&stored.Entry{Type: stored.EntryStage, Tile: tile, Offset: area.start, StagedLength: offset - area.start, Data: data}) {
			return false
		}
	}
	return true
}

// getCommonLength returns the length of the prefix that the log of header shares with the first end bytes of that of other.
func getCommonLength(header, other *stored.Header, end uint64) uint64 {
	epoch := other.Epoch
	if !sharesBranch(header, other) {
		return 0
	}
	if header.Epoch == epoch {
		return end
	}
	for _, ancestor := range header.Ancestors {
		if ancestor.Epoch == epoch {
			return min(ancestor.Length, end)
		}
		// The election of header may have missed the last aborts of other, which have kept only committed records.
		for _, aborted := range other.Ancestors {
			if aborted.Epoch == ancestor.Epoch && aborted.Epoch.Number == epoch.Number {
				return min(ancestor.Length, aborted.Length, end)
			}
		}
	}
	return 0
}

// listAncestors returns the ancestors of an epoch that begins with the first length bytes of parent's log.
func listAncestors(parent *stored.Header, length uint64) []stored.Ancestor {
	ancestors := append([]stored.Ancestor{{Epoch: parent.Epoch, Length: length}}, parent.Ancestors[:min(len(parent.Ancestors), maxAncestors-1)]...)
	for index := range ancestors {
		ancestors[index].Length = min(ancestors[index].Length, length)
	}
	return ancestors
}

// TrimPartialRecord drops a last record of which a replica holds only the beginning. It cannot have committed.
func TrimPartialRecord(records []byte) []byte {
	rest := records
	for len(rest) > 0 {
		_, next, err := codec.SplitFrame(rest)
		if err != nil {
			break
		}
		rest = next
	}
	return records[:len(records)-len(rest)]
}
