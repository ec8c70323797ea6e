package clusterstate

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
)

// SectionTag identifies a section. version.Reservations assigns the numbers.
type SectionTag byte

// section encodes the fields that one feature adds to a State or a Placement. The feature's file registers it in init.
//
//	Sections: | (Tag: 1 | body: bytes) ... | 0: 1 |      in order of Tag
//
// A section with an empty body is left out, and its fields then have their zero values. A delta holds each section of the
// state whole, and those of the placements that it lists. An unknown tag is an error: a node that skipped it would drop
// it from the deltas that it encodes for others.
//
// An incremental section holds only what has changed after the delta's From. Its fields begin with the values of the state to
// which the delta is applied, unless From is 0; see inheritIncrementalFields.
type section[T State | Placement] struct {
	tag SectionTag
	// appendBody appends nothing if the fields have their zero values, as they must until the feature is supported.
	appendBody func(buffer []byte, source *T, from uint64) []byte
	// readBody must consume its input and retain none of it. It runs after all fields outside sections have been read.
	readBody func(d *codec.Decoder, target *T, from uint64)
}

// sectionTable is in order of tag.
type sectionTable[T State | Placement] []section[T]

var (
	stateSections     sectionTable[State]
	placementSections sectionTable[Placement]
)

func (t sectionTable[T]) find(tag SectionTag) (index int, isFound bool) {
	return slices.BinarySearchFunc(t, tag, func(s section[T], tag SectionTag) int { return cmp.Compare(s.tag, tag) })
}

func (t *sectionTable[T]) register(tag SectionTag, appendBody func([]byte, *T) []byte, readBody func(*codec.Decoder, *T)) {
	t.registerIncremental(tag,
		func(buffer []byte, source *T, _ uint64) []byte { return appendBody(buffer, source) },
		func(d *codec.Decoder, target *T, _ uint64) { readBody(d, target) })
}

// inheritIncrementalFields prepares next for the sections of a delta that begins at from and is applied to s.
func (s *State) inheritIncrementalFields(next *State, from uint64) {
	if from > 0 {
		next.Tokens, next.AuditTrail, next.Withdrawals = s.Tokens, s.AuditTrail, s.Withdrawals
	}
}

func (t *sectionTable[T]) registerIncremental(
	tag SectionTag, appendBody func([]byte, *T, uint64) []byte, readBody func(*codec.Decoder, *T, uint64),
) {
	index, isTaken := t.find(tag)
	if isTaken || tag == 0 {
		panic(fmt.Sprintf("section tag %d is 0 or is registered twice", tag))
	}
	*t = slices.Insert(*t, index, section[T]{tag, appendBody, readBody})
}

// appendSections appends nothing unless isSupported. A field that is set before then would be lost, so it panics.
func (t sectionTable[T]) appendSections(buffer []byte, source *T, from uint64, isSupported bool) []byte {
	for _, s := range t {
		body := s.appendBody(nil, source, from)
		if len(body) == 0 {
			continue
		}
		if !isSupported {
			panic(fmt.Sprintf("section %d of the cluster state is not empty before the finalization", s.tag))
		}
		buffer = codec.AppendBytes(append(buffer, byte(s.tag)), body)
	}
	if isSupported {
		buffer = append(buffer, 0)
	}
	return buffer
}

func (t sectionTable[T]) readSections(d *codec.Decoder, target *T, from uint64) {
	for tag := SectionTag(d.ReadUint8()); tag != 0; tag = SectionTag(d.ReadUint8()) {
		body := codec.Decoder{Input: d.ReadBytes()}
		index, isKnown := t.find(tag)
		if isKnown {
			t[index].readBody(&body, target, from)
		}
		if !isKnown || body.Err != nil || body.HasMore() {
			d.Fail()
		}
	}
}
