package order

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// The encodings:
//
//	Marks                | count: v | Mark ... |
//	Mark                 | member: v | Origin: 8, if member is 0 | Seen's owner epoch: v | Seen's count: v | Complete: v | After: v |
//	Group of an exchange | 2 x the strip's index in the overlap + NeedsEqualDigest: v | Digest: 16, if that is set | Marks |
//	Group of a record    | the strip's StoredID: 8 | Marks |
//
// member is 1 plus the index of the origin's member, since both ends of a message define the strip alike. A record outlives
// the definition, so its marks have Origin and no member. Complete is 1 plus its distance from Seen, and After is 1 plus its distance
// from Complete. Either is 0 for the value 0.

// minMarkBytes is the shortest encoding of a Mark.
const minMarkBytes = 5

// Append appends the encoding of m for a message about strip, or for a record if strip is nil.
func (m Marks) Append(buffer []byte, strip *section.Strip) []byte {
	buffer = codec.AppendVarints(buffer, uint64(len(m)))
	for _, mark := range m {
		buffer = codec.AppendVarints(appendOrigin(buffer, mark.Origin, strip), mark.Seen>>countBits, mark.Seen%(1<<countBits))
		buffer = codec.AppendVarints(buffer, encodeDistance(mark.Seen, mark.Complete), encodeDistance(mark.Complete, mark.After))
	}
	return buffer
}

func appendOrigin(buffer []byte, origin cell.TileID, strip *section.Strip) []byte {
	if strip == nil {
		return codec.AppendFixed(buffer, origin)
	}
	if member := strip.FindOrigin(origin); member != nil && !member.IsFormer() {
		return codec.AppendVarints(buffer, uint64(strip.MemberIndexes[member.Tile]+1))
	}
	return codec.AppendFixed(append(buffer, 0), origin)
}

func readOrigin(d *codec.Decoder, strip *section.Strip) cell.TileID {
	if strip == nil {
		return cell.TileID(d.ReadFixed())
	}
	member := d.ReadVarint()
	switch {
	case member == 0:
		return cell.TileID(d.ReadFixed())
	case member <= uint64(len(strip.Members)):
		return strip.Members[member-1].Origin
	}
	d.Fail()
	return 0
}

func encodeDistance(base, value uint64) uint64 {
	if value == 0 {
		return 0
	}
	return base - value + 1
}

func readDistance(d *codec.Decoder, base uint64) uint64 {
	distance := d.ReadVarint()
	if distance > base {
		d.Fail()
	}
	if distance == 0 || distance > base {
		return 0
	}
	return base + 1 - distance
}

// readMarks reuses the array of marks.
func readMarks(d *codec.Decoder, marks Marks, strip *section.Strip) Marks {
	marks = marks[:0]
	for range d.ReadCount(minMarkBytes) {
		mark := Mark{Origin: readOrigin(d, strip)}
		ownerEpoch, count := d.ReadVarint(), d.ReadVarint()
		if ownerEpoch >= 1<<stored.EpochBits || count >= 1<<countBits || len(marks) > 0 && mark.Origin <= marks[len(marks)-1].Origin {
			d.Fail()
		}
		mark.Seen = ownerEpoch<<countBits | count
		mark.Complete = readDistance(d, mark.Seen)
		mark.After = readDistance(d, mark.Complete)
		marks = append(marks, mark)
	}
	return marks
}

// DecodeMarks reads what Marks.Append wrote, or nothing from an empty input.
func DecodeMarks(input []byte, strip *section.Strip) (Marks, error) {
	if len(input) == 0 {
		return nil, nil
	}
	d := codec.Decoder{Input: input}
	marks := readMarks(&d, nil, strip)
	if d.HasMore() {
		d.Fail()
	}
	return marks, d.Err
}

// append appends the group for an exchange, in whose overlap the strip has stripIndex.
func (g *Group) append(buffer []byte, stripIndex int) []byte {
	if !g.NeedsEqualDigest {
		return g.Marks.Append(codec.AppendVarints(buffer, 2*uint64(stripIndex)), g.Strip)
	}
	buffer = codec.AppendVarints(buffer, 2*uint64(stripIndex)+1)
	return g.Marks.Append(codec.AppendFixed(codec.AppendFixed(buffer, g.Digest.High), g.Digest.Low), g.Strip)
}

// DecodeGroups reads the groups of an exchange on an overlap with strips. It reuses the arrays of groups.
func DecodeGroups(groups Groups, strips []*section.Strip, input []byte) (Groups, error) {
	groups = groups[:0]
	d := codec.Decoder{Input: input}
	for d.HasMore() {
		header := d.ReadVarint()
		if header/2 >= uint64(len(strips)) {
			return nil, codec.ErrMalformed
		}
		groups = slices.Grow(groups, 1)[:len(groups)+1]
		group := &groups[len(groups)-1]
		*group = Group{Strip: strips[header/2], Marks: group.Marks, NeedsEqualDigest: header%2 == 1}
		if group.NeedsEqualDigest {
			group.Digest = cell.Digest{High: d.ReadFixed(), Low: d.ReadFixed()}
		}
		group.Marks = readMarks(&d, group.Marks, group.Strip)
	}
	return groups, d.Err
}

func appendStoredGroup(buffer []byte, id topology.StripID, marks Marks) []byte {
	return marks.Append(codec.AppendFixed(buffer, id), nil)
}

// readStoredGroup reuses the array of marks.
func readStoredGroup(d *codec.Decoder, marks Marks) (topology.StripID, Marks) {
	id := topology.StripID(d.ReadFixed())
	return id, readMarks(d, marks, nil)
}

// ValidateStoredMarks refuses a stored.Record.Marks that a log could not compress or load.
func ValidateStoredMarks(input []byte) error {
	d := codec.Decoder{Input: input}
	for d.HasMore() {
		if _, marks := readStoredGroup(&d, nil); len(marks) == 0 {
			d.Fail()
		}
	}
	return d.Err
}
