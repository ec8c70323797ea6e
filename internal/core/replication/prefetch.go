package replication

import (
	"github.com/sarnhold-transit/sheafstore/internal/core/prefetch"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// A datagram has appends or acknowledgements for a dozen tiles, whose state has left the cache since their last. The functions here
// load it for all of them together, as package prefetch describes. They change nothing.

// PrefetchMessages precedes the handling of a datagram's frames.
func (h *Host) PrefetchMessages(frames []byte) {
	var tileStorage [prefetch.BatchSize]cell.TileID
	tiles := tileStorage[:0]
	for len(frames) > 0 && len(tiles) < cap(tiles) {
		var d codec.Decoder
		d.Input, frames, _ = codec.SplitFrame(frames)
		if messageType := wire.MessageType(d.ReadUint8()); messageType == wire.TypeAppend || messageType == wire.TypeAppendAck {
			tiles = append(tiles, cell.TileID(d.ReadFixed()))
		}
	}
	if len(tiles) < 2 {
		return
	}
	var logStorage [prefetch.BatchSize]*Log
	logs := logStorage[:0]
	for _, tile := range tiles {
		if l := h.logsByTile[tile]; l != nil {
			logs = append(logs, l)
		}
	}
	loadLogs(logs)
}

func loadLogs(logs []*Log) {
	for _, l := range logs {
		prefetch.LoadObject(l)
	}
	for _, l := range logs {
		prefetch.LoadObject(l.route)
		prefetch.LoadSlice(l.header.Members)
		if l.owner != nil {
			prefetch.LoadObject(l.owner)
		} else if pages := l.log.pages; len(pages) > 0 {
			prefetch.LoadObject(&pages[len(pages)-1])
		}
	}
	for _, l := range logs {
		if o := l.owner; o != nil {
			prefetch.LoadSlice(o.backups)
			prefetch.LoadObject(o.primary)
			o.pending.PrefetchEnds()
			if l.route != nil {
				prefetch.LoadSlice(l.route.Replicas)
			}
		} else {
			l.log.prefetchEnd()
		}
	}
	for _, l := range logs {
		if o := l.owner; o != nil {
			for _, b := range o.backups {
				if b != o.primary {
					prefetch.LoadObject(b)
				}
			}
			prefetch.LoadSlice(o.primary.inFlight[:min(1, cap(o.primary.inFlight))])
		}
	}
}

// prefetchEnd loads what the next append writes.
func (l *pagedLog) prefetchEnd() {
	if l.getPageIndex(l.end) < len(l.pages) {
		prefetch.LoadSlice(l.getTail(l.end))
	}
}
