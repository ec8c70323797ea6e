// Package coverage proves that a watcher's copy of a wide strip includes what an overlap has agreed on.
//
// A watch of several tiles gets the cells of a wide strip from one overlap only, the source. The events of the other
// overlaps have none of them, and carry the sequences of package order instead:
//
//	source          cells, and for each origin a sequence up to which they are complete
//	other overlap   for each origin, the highest sequence that its tile has seen
//
// If the first is at least the second for every origin, the copy includes or supersedes every write that the overlap's tile
// holds, and so its agreed version. Equal digests prove the same, and need no sequence to have spread. An expiry or a purge has no
// sequence, so the copy may lack one that the overlap has.
//
// A stream reports only the sequences that have risen since its previous event.
package coverage

import "github.com/sarnhold-transit/sheafstore/internal/model/cell"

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
	// IsFirst marks the first report of a stream, which replaces all earlier ones.
	IsFirst bool
}

// Reporter creates the reports of one stream and strip.
type Reporter struct {
	// reported is nil before the first report.
	reported []Mark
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
	digest    uint64
	sequences map[cell.TileID]uint64
	// isSuspended is set while the copy is incomplete.
	isSuspended bool
}

// Apply adds a report.
func (s *State) Apply(report Report) {
	// Whatever was known of equal cells is still true.
	if s.sequences == nil || report.IsFirst && report.Digest != s.digest {
		s.sequences = map[cell.TileID]uint64{}
	}
	s.digest, s.isSuspended = report.Digest, false
	for _, mark := range report.Marks {
		s.sequences[mark.Origin] = max(s.sequences[mark.Origin], mark.Sequence)
	}
}

// Suspend makes the state of a source prove nothing until the next Apply.
func (s *State) Suspend() { s.isSuspended = true }

// Includes reports whether s, the state of a source, proves that the copy includes the cells of required.
func (s *State) Includes(required *State) bool {
	if s.sequences == nil || s.isSuspended {
		return false
	}
	if s.digest == required.digest {
		return true
	}
	for origin, sequence := range required.sequences {
		if s.sequences[origin] < sequence {
			return false
		}
	}
	return true
}
