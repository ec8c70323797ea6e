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

// RaiseSeen takes an earlier result of AppendSeen, and the marks of an exchange. It returns the result for the join of the
// tile's cells at that time and those of the exchange. s may be nil.
func (s *Strip) RaiseSeen(earlier []coverage.Mark, received Marks) []coverage.Mark {
	return s.raiseMarks(earlier, received, func(mark Mark) uint64 { return mark.Seen })
}

// RaiseComplete is RaiseSeen for AppendComplete. That join must equal the view of the exchange's sender.
func (s *Strip) RaiseComplete(earlier []coverage.Mark, received Marks) []coverage.Mark {
	return s.raiseMarks(earlier, received, func(mark Mark) uint64 { return mark.Complete })
}

func (s *Strip) raiseMarks(marks []coverage.Mark, received Marks, getSequence func(Mark) uint64) []coverage.Mark {
	if s == nil || len(received) == 0 {
		return marks
	}
	for _, mark := range received {
		s.getOrigin(mark.Origin)
	}
	for index, o := range s.origins {
		if index == len(marks) {
			marks = append(marks, coverage.Mark{Origin: o.id})
		}
		marks[index].Sequence = max(marks[index].Sequence, getSequence(received.Find(o.id)))
	}
	return marks
}

func (s *Strip) appendProgress(marks []coverage.Mark, getSequence func(progress) uint64) []coverage.Mark {
	for index := 0; s != nil && index < len(s.origins); index++ {
		marks = append(marks, coverage.Mark{Origin: s.origins[index].id, Sequence: getSequence(s.origins[index].shown)})
	}
	return marks
}
