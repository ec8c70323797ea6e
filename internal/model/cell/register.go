// Package cell implements the multi-value register that holds one key, and its join.
package cell

import (
	"encoding/binary"
	"errors"
	"iter"
	"strings"
)

// Register is an immutable multi-value register in its canonical encoding, which is the same in
// memory, on disk and on the wire. The zero value is the empty register. It is a sequence of
// entries in increasing order of origin, one for each tile that has written the key:
//
//	+-----------+--------------+--------+--------------------------------------------+------------------------------------+
//	| origin: 8 | timestamp: 8 | tag: 1 | integer, number: 8; text: length: 4, bytes | ObservedAtMs: 8, with flagObserved |
//	+-----------+--------------+--------+--------------------------------------------+------------------------------------+
//
// The tag is the Kind, with flagObserved and flagExpired. Both need cluster version 6.
//
// Integers are little-endian. An entry holds the origin's highest known timestamp, and the value
// of that write unless it is superseded. An origin has at most one live write, because each of its
// writes supersedes its previous one. The join is therefore a maximum per origin, and two
// registers are equal exactly if their encodings are. floor.go describes an optional first entry.
type Register string

// Entry is the latest known write of one origin.
type Entry struct {
	Version
	Value Value
	Freshness
}

// Freshness describes the age of a live write.
type Freshness struct {
	// ObservedAtMs is what the writer has stated, or 0.
	ObservedAtMs uint64
	// IsExpired reports that some tile has held the value for its field's TTL. The flag is part of the register, so that a
	// version of an overlap has one content. It is set once, and has no version of its own, so it cannot hide a later write.
	IsExpired bool
}

const (
	entryHeaderSize = 17
	textLengthSize  = 4
	scalarSize      = 8
)

// The parts of an entry's tag. flagObserved equals the size that it adds.
const (
	kindMask     = 7
	flagObserved = 8
	flagExpired  = 16
)

// ErrMalformed reports bytes that are not a canonical register.
var ErrMalformed = errors.New("malformed register")

func readUint32(s Register) uint32 {
	_ = s[3] // one bounds check, so that the compiler combines the loads
	return uint32(s[0]) | uint32(s[1])<<8 | uint32(s[2])<<16 | uint32(s[3])<<24
}

func readUint64(s Register) uint64 {
	_ = s[7]
	return uint64(s[0]) | uint64(s[1])<<8 | uint64(s[2])<<16 | uint64(s[3])<<24 |
		uint64(s[4])<<32 | uint64(s[5])<<40 | uint64(s[6])<<48 | uint64(s[7])<<56
}

func (r Register) firstOrigin() TileID    { return TileID(readUint64(r)) }
func (r Register) firstTimestamp() uint64 { return readUint64(r[8:]) }
func (r Register) firstKind() Kind        { return Kind(r[16] & kindMask) }

func (r Register) firstSize() int {
	if tag := r[16]; tag&kindMask != byte(KindText) {
		return int(fixedSizes[tag])
	}
	return r.firstTextSize()
}

func (r Register) firstTextSize() int {
	return int(fixedSizes[r[16]]) + int(readUint32(r[entryHeaderSize:]))
}

// fixedSizes holds the size of an entry without its text, by its tag. It is 0 for an invalid tag.
var fixedSizes = func() (sizes [256]uint8) {
	sizes[KindSuperseded] = entryHeaderSize
	for _, observed := range []uint8{0, flagObserved} {
		sizes[uint8(KindDeleted)|observed] = entryHeaderSize + observed
		for _, flags := range []uint8{observed, observed | flagExpired} {
			sizes[uint8(KindInteger)|flags] = entryHeaderSize + scalarSize + observed
			sizes[uint8(KindNumber)|flags] = entryHeaderSize + scalarSize + observed
			sizes[uint8(KindText)|flags] = entryHeaderSize + textLengthSize + observed
		}
	}
	return sizes
}()

// skipSuperseded returns r from its first live entry. A key that has passed many tiles consists of superseded entries, and with their
// constant size the next address does not wait for the load of a tag.
func (r Register) skipSuperseded() Register {
	tagOffset := entryHeaderSize - 1
	for tagOffset < len(r) && r[tagOffset] == byte(KindSuperseded) {
		tagOffset += entryHeaderSize
	}
	return r[tagOffset-(entryHeaderSize-1):]
}

// skipToNextLive returns r from the first live entry after its first entry.
func (r Register) skipToNextLive() Register { return r[r.firstSize():].skipSuperseded() }

// skipBelow returns r from its first entry whose origin is at least origin.
func (r Register) skipBelow(origin TileID) Register {
	for len(r) > 0 && r.firstOrigin() < origin {
		if r[16] != byte(KindSuperseded) {
			r = r[r.firstSize():]
			continue
		}
		offset := entryHeaderSize
		for offset+entryHeaderSize <= len(r) && r[offset+16] == byte(KindSuperseded) && r[offset:offset+8].firstOrigin() < origin {
			offset += entryHeaderSize
		}
		r = r[offset:]
	}
	return r
}

// IsSingleValue reports that r has one entry, which is neither superseded nor a delete. Most registers do, so their callers have a shorter path.
func (r Register) IsSingleValue() bool {
	return len(r) > entryHeaderSize && r.firstKind() > KindDeleted && r.firstSize() == len(r)
}

// GetFirstVersion returns the version of the first entry of r, which must not be "".
func (r Register) GetFirstVersion() Version { return Version{r.firstOrigin(), r.firstTimestamp()} }

// HasConflict reports that r has more than one live write.
func (r Register) HasConflict() bool {
	r = r.skipSuperseded()
	return r != "" && r.skipToNextLive() != ""
}

// HasOnlyValues reports that r has a live write, and that none is a delete.
func (r Register) HasOnlyValues() bool {
	r = r.skipSuperseded()
	hasLiveWrite := r != ""
	for r != "" && r.firstKind() != KindDeleted {
		r = r.skipToNextLive()
	}
	return hasLiveWrite && r == ""
}

// Validate returns ErrMalformed unless r is canonical. Every other method requires a valid register.
func (r Register) Validate() error {
	var previous TileID
	var floor uint64
	for isFirst := true; len(r) > 0; isFirst = false {
		if len(r) < entryHeaderSize || fixedSizes[r[16]] == 0 || len(r) < int(fixedSizes[r[16]]) ||
			r.firstSize() > len(r) || !isFirst && r.firstOrigin() <= previous ||
			r[16]&flagObserved != 0 && readUint64(r[r.firstSize()-flagObserved:]) == 0 {
			return ErrMalformed
		}
		if isSuperseded := r.firstKind() == KindSuperseded; r.firstOrigin() == floorOrigin {
			if floor = r.firstTimestamp(); !isSuperseded || floor == 0 {
				return ErrMalformed
			}
		} else if isSuperseded && floor != 0 && r.firstTimestamp() <= floor {
			return ErrMalformed
		}
		previous, r = r.firstOrigin(), r[r.firstSize():]
	}
	return nil
}

// Entries iterates over all entries, superseded ones included.
func (r Register) Entries() iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for len(r) > 0 {
			size := r.firstSize()
			valueEnd := size - int(r[16]&flagObserved)
			entry := Entry{Version{r.firstOrigin(), r.firstTimestamp()}, Value{Kind: r.firstKind()}, Freshness{IsExpired: r[16] >= flagExpired}}
			if entry.Value.Kind == KindText {
				entry.Value.text = string(r[entryHeaderSize+textLengthSize : valueEnd])
			} else if valueEnd > entryHeaderSize {
				entry.Value.bits = readUint64(r[entryHeaderSize:])
			}
			if valueEnd < size {
				entry.ObservedAtMs = readUint64(r[valueEnd:])
			}
			if !yield(entry) {
				return
			}
			r = r[size:]
		}
	}
}

// IsLive reports whether no known write supersedes the entry.
func (e Entry) IsLive() bool { return e.Value.Kind != KindSuperseded }

func appendEntry(buffer []byte, entry Entry) []byte {
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(entry.Origin))
	buffer = binary.LittleEndian.AppendUint64(buffer, entry.Timestamp)
	buffer = append(buffer, entry.GetTag())
	switch entry.Value.Kind {
	case KindInteger, KindNumber:
		buffer = binary.LittleEndian.AppendUint64(buffer, entry.Value.bits)
	case KindText:
		buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(entry.Value.text)))
		buffer = append(buffer, entry.Value.text...)
	}
	if entry.ObservedAtMs != 0 {
		buffer = binary.LittleEndian.AppendUint64(buffer, entry.ObservedAtMs)
	}
	return buffer
}

// GetTag returns the tag of the entry's encoding.
func (e *Entry) GetTag() byte {
	tag := byte(e.Value.Kind)
	if e.ObservedAtMs != 0 {
		tag |= flagObserved
	}
	if e.IsExpired {
		tag |= flagExpired
	}
	return tag
}

// ParseTag is the inverse of GetTag, for the layout of the entry.
func ParseTag(tag byte) (kind Kind, hasObservedAt bool) {
	return Kind(tag & kindMask), tag&flagObserved != 0
}

// Write returns the delta of a write by origin that supersedes every live entry of r, and the
// version of that write. The delta names only the live entries, so it stays small when many tiles
// have written the key.
func (r Register) Write(origin TileID, wallClock uint64, value Value) (Register, Version) {
	version := Version{origin, r.ComputeNextTimestamp(wallClock)}
	return r.Supersede(Entry{Version: version, Value: value}), version
}

// ComputeNextTimestamp returns wallClock, raised above every timestamp of r.
func (r Register) ComputeNextTimestamp(wallClock uint64) uint64 {
	timestamp := max(wallClock, 1)
	for ; len(r) > 0; r = r[r.firstSize():] {
		timestamp = max(timestamp, r.firstTimestamp()+1)
	}
	return timestamp
}

// Supersede returns the delta in which written supersedes every live entry of r. Its timestamp must exceed theirs.
func (r Register) Supersede(written Entry) Register {
	if r == "" || r.firstSize() == len(r) && r.firstOrigin() == written.Origin {
		return Register(appendEntry(make([]byte, 0, 128), written))
	}
	buffer, origin, isWritten := make([]byte, 0, 128), written.Origin, false
	for ; len(r) > 0; r = r[r.firstSize():] {
		if !isWritten && r.firstOrigin() >= origin {
			buffer, isWritten = appendEntry(buffer, written), true
		}
		if r.firstKind() != KindSuperseded && r.firstOrigin() != origin {
			buffer = appendEntry(buffer, Entry{Version: Version{r.firstOrigin(), r.firstTimestamp()}})
		}
	}
	if !isWritten {
		buffer = appendEntry(buffer, written)
	}
	return Register(buffer)
}

// Filter returns the register of the entries that are kept.
func (r Register) Filter(isKept func(Entry) bool) Register {
	buffer := make([]byte, 0, 128)
	for entry := range r.Entries() {
		if isKept(entry) {
			buffer = appendEntry(buffer, entry)
		}
	}
	return Register(buffer)
}

// Split yields registers whose join is r. Each has one entry, or at most maxBytes. A register with a floor stays whole, because
// the floor would remove the entries of the other parts.
func (r Register) Split(maxBytes int) iter.Seq[Register] {
	return func(yield func(Register) bool) {
		for len(r) > maxBytes && r.GetFloor() == 0 {
			size := r.firstSize()
			for size < len(r) && size+r[size:].firstSize() <= maxBytes {
				size += r[size:].firstSize()
			}
			if !yield(r[:size]) {
				return
			}
			r = r[size:]
		}
		if r != "" {
			yield(r)
		}
	}
}

// OmitKnown returns r without the entries that known holds too, which leaves its join with known unchanged. It keeps
// the floor, and the live entries that the floor would otherwise remove.
func (r Register) OmitKnown(known Register) Register {
	buffer, floor := make([]byte, 0, 128), r.GetFloor()
	for ; len(r) > 0; r = r[r.firstSize():] {
		for len(known) > 0 && known.firstOrigin() < r.firstOrigin() {
			known = known[known.firstSize():]
		}
		entry := r[:r.firstSize()]
		if r.firstTimestamp() <= floor || !strings.HasPrefix(string(known), string(entry)) {
			buffer = append(buffer, entry...)
		}
	}
	return Register(buffer)
}
