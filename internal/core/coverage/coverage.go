// Package coverage proves that a watcher's copy of a wide strip includes what an overlap has agreed on.
//
// A watch of several tiles gets the cells of a wide strip from one overlap only, the source. The events of the other
// overlaps have none of them, and carry the sequences of package order instead:
//
//	source          cells, and for each origin a sequence up to which they are complete
//	other overlap   for each origin, a sequence above which its agreed version has no write
//
// If the first is at least the second for every origin, the copy includes or supersedes every write of that version.
// Equal digests prove the same, and need no sequence to have spread.
//
// An expiry has no sequence, and needs one of two further proofs. The source has had exactly the expired values of the overlap's
// version, which a digest shows. That fails while values keep expiring, unless the tiles' wall clocks make them flag the same ones together.
// Or, for each origin and field, the source's oldest unexpired value is later than the overlap's latest expired one:
//
//	timestamps of one series   1 2 3 4 5
//	source                     x x x . .   the first fresh one is 4
//	other overlap              x x . . .   the last expired one is 2, so the copy has 1 and 2 as expired or superseded
//
// Both must have the same definition of the strip, which fixes the coordinates, and the same fields, which fix the values.
//
// A stream reports only the sequences and bounds that have changed since its previous event.
package coverage

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// expiryDigestCount is the number of changes of its expired values by which a source may be ahead of an overlap.
const expiryDigestCount = 32

// Mark is a sequence of one origin.
type Mark struct {
	Origin   cell.TileID
	Sequence uint64
}

// Report describes one wide strip in one event.
type Report struct {
	Strip string
	// Digest identifies the cells to which Marks refers.
	Digest uint64
	Marks  []Mark
	// Definition is that of the strip. ExpiryDigest identifies the expired values, and is 0 if there is none, or no claim.
	Definition, ExpiryDigest uint64
	// FieldVersion is topology.LocalTile.FieldVersion plus 1, or 0 from a node whose release does not report it.
	FieldVersion uint64
	// Bounds holds ExpiryBounds.FirstFresh for a source, and otherwise LastExpired. They describe this report only if HasBounds is set.
	Bounds    []Bound
	HasBounds bool
	// IsFirst marks the first report of a stream, which replaces all earlier ones.
	IsFirst bool
}

// Reporter creates the reports of one stream and strip.
type Reporter struct {
	// reported is nil before the first report.
	reported       []Mark
	reportedBounds []Bound
}

// CreateReport takes the present marks. They must list the origins in the order of each earlier call, with new ones last.
func (r *Reporter) CreateReport(strip string, digest uint64, marks []Mark) Report {
	report := Report{Strip: strip, Digest: digest, IsFirst: r.reported == nil}
	if report.IsFirst {
		r.reported = []Mark{}
	}
	for index, mark := range marks {
		if index == len(r.reported) {
			r.reported = append(r.reported, Mark{Origin: mark.Origin})
		}
		if mark.Sequence > r.reported[index].Sequence {
			r.reported[index], report.Marks = mark, append(report.Marks, mark)
		}
	}
	return report
}

// State is the sum of the reports of one stream. The zero value has had none.
type State struct {
	digest     uint64
	sequences  map[cell.TileID]uint64
	definition uint64
	// fieldVersion is that of the last report.
	fieldVersion uint64
	// expiryDigests holds the last distinct ones, the latest last.
	expiryDigests []uint64
	bounds        boundState
	// isSuspended is set while the copy is incomplete.
	isSuspended bool
}

// Apply adds a report.
func (s *State) Apply(report Report) {
	// Whatever was known of equal cells is still true.
	if s.sequences == nil || report.IsFirst && report.Digest != s.digest || report.Definition != s.definition {
		s.sequences, s.expiryDigests = map[cell.TileID]uint64{}, nil
	}
	s.digest, s.definition, s.fieldVersion, s.isSuspended = report.Digest, report.Definition, report.FieldVersion, false
	if s.getExpiryDigest() != report.ExpiryDigest {
		s.expiryDigests = append(s.expiryDigests[max(len(s.expiryDigests)+1-expiryDigestCount, 0):], report.ExpiryDigest)
	}
	raiseSequences(s.sequences, report.Marks)
	s.bounds.apply(report)
}

func raiseSequences(sequences map[cell.TileID]uint64, marks []Mark) {
	for _, mark := range marks {
		sequences[mark.Origin] = max(sequences[mark.Origin], mark.Sequence)
	}
}

func (s *State) getExpiryDigest() uint64 {
	if len(s.expiryDigests) == 0 {
		return 0
	}
	return s.expiryDigests[len(s.expiryDigests)-1]
}

// Suspend makes the state of a source prove nothing until the next Apply.
func (s *State) Suspend() { s.isSuspended = true }

// Includes reports whether s, the state of a source, proves that the copy includes the cells of required.
func (s *State) Includes(required *State) bool {
	if s.sequences == nil || s.isSuspended || s.definition != required.definition {
		return false
	}
	if s.fieldVersion != required.fieldVersion && s.fieldVersion != 0 && required.fieldVersion != 0 {
		return false
	}
	if s.digest == required.digest {
		return true
	}
	if expected := required.getExpiryDigest(); expected != 0 && !slices.Contains(s.expiryDigests, expected) {
		return s.bounds.includes(required)
	}
	return includesSequences(s.sequences, required.sequences)
}

func includesSequences(complete, seen map[cell.TileID]uint64) bool {
	for origin, sequence := range seen {
		if complete[origin] < sequence {
			return false
		}
	}
	return true
}
