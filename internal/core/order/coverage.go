package order

import "github.com/sarnhold-transit/sheafstore/internal/core/coverage"

// AppendSeen appends each origin's seen, in the order in which the tile has learned of them. s may be nil.
func (s *Strip) AppendSeen(marks []coverage.Mark) []coverage.Mark {
	return s.appendProgress(marks, func(shown progress) uint64 { return shown.seen })
}

// AppendComplete is AppendSeen for complete.
func (s *Strip) AppendComplete(marks []coverage.Mark) []coverage.Mark {
	return s.appendProgress(marks, func(shown progress) uint64 { return shown.complete })
}

func (s *Strip) appendProgress(marks []coverage.Mark, getSequence func(progress) uint64) []coverage.Mark {
	for index := 0; s != nil && index < len(s.origins); index++ {
		marks = append(marks, coverage.Mark{Origin: s.origins[index].id, Sequence: getSequence(s.origins[index].shown)})
	}
	return marks
}
