package calm

import (
	"time"

	"github.com/zeebo/xxh3"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// keyID is a hash of a key that all tiles of its strip compute alike. Among a million keys, a collision
// has a probability of 3e-8.
type keyID uint64

func identifyKey(key node.Key) keyID {
	return keyID(xxh3.HashStringSeed(key.Name, uint64(key.Strip.ID)^uint64(key.Field.ID)))
}

// acknowledgement is one write that its tile has acknowledged.
type acknowledgement struct {
	key                    keyID
	version                cell.Version
	sentAt, acknowledgedAt time.Duration
	// previous is the tile's preceding write to the key, or nil.
	previous *acknowledgement
}

// isIncludedIn reports whether register lists the write, or a later one of the same tile.
func (a *acknowledgement) isIncludedIn(register cell.Register) bool {
	for entry := range register.Entries() {
		if entry.Origin == a.version.Origin {
			return entry.Timestamp >= a.version.Timestamp
		}
	}
	return false
}

// writeLog holds the writes that one tile has acknowledged for one strip.
type writeLog struct {
	// writes is in the order of acknowledgement.
	writes []*acknowledgement
	latest map[keyID]*acknowledgement
}

func (l *writeLog) append(write *acknowledgement) {
	write.previous, l.latest[write.key] = l.latest[write.key], write
	l.writes = append(l.writes, write)
}

// findLatest returns the last write to key that was acknowledged before limit, or nil.
func (l *writeLog) findLatest(key keyID, limit time.Duration) *acknowledgement {
	write := l.latest[key]
	for write != nil && write.acknowledgedAt >= limit {
		write = write.previous
	}
	return write
}

// ledger holds every acknowledged write, by the strip of the tile that acknowledged it.
type ledger map[stripAddress]*writeLog

// stripAddress names a tile's strip on all of the tile's replicas.
type stripAddress struct {
	tile  cell.TileID
	strip topology.StripID
}

func (l ledger) getLog(strip *topology.LocalStrip) *writeLog {
	address := stripAddress{strip.Tile.ID, strip.ID}
	if l[address] == nil {
		l[address] = &writeLog{latest: map[keyID]*acknowledgement{}}
	}
	return l[address]
}
