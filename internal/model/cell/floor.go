package cell

// A register may begin with a floor: an entry with the origin 0, which no tile has. It states that every write of
// the key at or below its timestamp is dead, unless the register lists it as live. A floor thus replaces any number
// of superseded entries, and a register with nothing else is a purged key. Only a tile that holds every such
// write that is not dead may state a floor; see package agreement.

// floorOrigin sorts before every tile.
const floorOrigin TileID = 0

// GetFloor returns 0 if the register has none.
func (r Register) GetFloor() uint64 {
	if r == "" || r.firstOrigin() != floorOrigin {
		return 0
	}
	return r.firstTimestamp()
}

// IsFloor reports whether the entry is the register's floor, and so no write.
func (e Entry) IsFloor() bool { return e.Origin == floorOrigin }

// IsEmpty reports whether the key has never been written or is purged.
func (r Register) IsEmpty() bool {
	return r == "" || len(r) == entryHeaderSize && r.firstOrigin() == floorOrigin
}

// NewPurged returns the register in which every write at or below floor is dead.
func NewPurged(floor uint64) Register {
	return Register(appendEntry(nil, Entry{Version: Version{floorOrigin, floor}}))
}

// RaiseFloor returns r with the same live writes and a floor of at least floor.
func (r Register) RaiseFloor(floor uint64) Register {
	if floor <= r.GetFloor() {
		return r
	}
	return NewPurged(floor) + r.Filter(func(e Entry) bool { return e.IsLive() || e.Timestamp > floor })
}

// PurgeDeletes returns r with a floor in place of the deletes at or below it.
func (r Register) PurgeDeletes(floor uint64) Register {
	return r.Filter(func(e Entry) bool { return e.Value != Deleted || e.Timestamp > floor }).RaiseFloor(floor)
}

// Summary describes the entries of a register.
type Summary struct {
	EntryCount, LiveCount, DeleteCount int
	// MaxTimestamp may be that of the floor. OldestLive is zero if no entry is live.
	MaxTimestamp, OldestLive uint64
	// LatestWrite is never the floor. It is superseded only if the tile that superseded it has left the strip.
	LatestWrite Version
}

// Summarize reads no value, and so does not allocate.
func (r Register) Summarize() (s Summary) {
	for ; len(r) > 0; r = r[r.firstSize():] {
		timestamp, kind := r.firstTimestamp(), r.firstKind()
		s.EntryCount, s.MaxTimestamp = s.EntryCount+1, max(s.MaxTimestamp, timestamp)
		if kind == KindDeleted {
			s.DeleteCount++
		}
		if kind != KindSuperseded {
			if s.LiveCount++; s.LiveCount == 1 || timestamp < s.OldestLive {
				s.OldestLive = timestamp
			}
		}
		if r.firstOrigin() != floorOrigin && timestamp >= s.LatestWrite.Timestamp {
			s.LatestWrite = Version{r.firstOrigin(), timestamp}
		}
	}
	return s
}
