package order

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// A broadcast waits outside the section while joining it would open a gap: until its other parts have arrived, its origin's earlier
// requests are accepted, and so are those of any third tile whose concurrent write it lists. Nothing here is needed for safety or
// convergence. Every cell is also in the backlogs of its origin's overlaps, so a broadcast that waits too long is dropped.

const (
	// maxWithheldBytes holds the broadcasts of two of the largest flushes, and maxWithheldCount bounds the time of a release.
	maxWithheldBytes = 1280 << 10
	maxWithheldCount = 1024
	// maxWithheldDuration exceeds the time for which a sender lets a broadcast wait for its budget.
	maxWithheldDuration = 3 * time.Second
)

// Broadcast is one received message of cells.
type Broadcast struct {
	Strip   *section.Strip
	Updates []section.Update
	Marks   Marks
	// Origin is that of the tile whose requests the cells are, or 0 if the message is no such broadcast.
	Origin cell.TileID
	// The interval in Origin's mark needs the cells of PartCount messages. PartCount is 0 for a single one.
	PartIndex, PartCount int
}

type withheldBroadcast struct {
	Broadcast
	// partIndexes lists the parts that Broadcast holds.
	partIndexes []int
	byteCount   int
	arrivedAt   time.Duration
}

// Withhold reports whether it has taken b. If not, the caller must learn b with the marks that it returns.
func (t *Tracker) Withhold(b Broadcast) (marks Marks, isWithheld bool) {
	if len(b.Marks) == 0 {
		return nil, false
	}
	t.Enable(b.Strip)
	s, w := t.Find(b.Strip), withheldBroadcast{Broadcast: b, arrivedAt: t.clock.Now}
	if s.isReady(&w) {
		return w.getValidMarks(), false
	}
	for _, update := range b.Updates {
		w.byteCount += len(update.Cell.Key) + len(update.Register)
	}
	s.addWithheld(w)
	for len(s.withheld) > maxWithheldCount || s.withheldBytes > maxWithheldBytes {
		s.dropOldestBroadcast()
	}
	s.scheduleRequest()
	return nil, true
}

// AdmitHint reports whether joining b opens no gap. The overlaps follow a hint closely, so none is withheld.
func (t *Tracker) AdmitHint(b Broadcast) bool {
	if len(b.Marks) == 0 {
		return true
	}
	t.Enable(b.Strip)
	return t.Find(b.Strip).isReady(&withheldBroadcast{Broadcast: b})
}

func (s *Strip) addWithheld(w withheldBroadcast) {
	mark := w.Marks.Find(w.Origin)
	index := slices.IndexFunc(s.withheld, func(other *withheldBroadcast) bool {
		return other.Origin == w.Origin && other.Marks.Find(w.Origin) == mark
	})
	switch {
	case index < 0:
		w.Updates, w.partIndexes = slices.Clip(w.Updates), []int{w.PartIndex}
		s.withheld, s.withheldBytes = append(s.withheld, &w), s.withheldBytes+w.byteCount
	case !slices.Contains(s.withheld[index].partIndexes, w.PartIndex):
		whole := s.withheld[index]
		whole.Updates, whole.Marks = append(whole.Updates, w.Updates...), Merge(whole.Marks, w.Marks)
		whole.partIndexes, whole.byteCount = append(whole.partIndexes, w.PartIndex), whole.byteCount+w.byteCount
		s.withheldBytes += w.byteCount
		s.tracker.releaseTimer.SetAfter(0)
	}
}

func (w *withheldBroadcast) hasAllParts() bool { return len(w.partIndexes) >= w.PartCount }

// getValidMarks returns the marks that hold for the parts which have arrived.
func (w *withheldBroadcast) getValidMarks() Marks {
	if w.hasAllParts() {
		return w.Marks
	}
	return w.Marks.DropIntervals()
}

// isReady reports that joining w opens no gap, or that waiting would not prevent it.
func (s *Strip) isReady(w *withheldBroadcast) bool {
	own, complete := w.Marks.Find(w.Origin), s.getAcceptedComplete(w.Origin)
	switch {
	case own.Complete == 0:
		return true
	case own.Complete > complete && (own.After > complete || !w.hasAllParts()):
		return false
	}
	isUnproven := func(mark Mark) bool { return mark.Origin != w.Origin && mark.Seen > s.getAcceptedComplete(mark.Origin) }
	if !slices.ContainsFunc(w.Marks, isUnproven) {
		return true
	}
	for _, update := range w.Updates {
		update.Resolve()
		for id := range update.GetJoined().ListGainedOrigins(update.Cell.Register()) {
			if isUnproven(w.Marks.Find(id)) {
				return false
			}
		}
	}
	return true
}

// releaseBroadcasts learns the ready broadcasts in order of arrival. One that makes an earlier one ready sets the timer again.
func (t *Tracker) releaseBroadcasts() {
	for _, s := range t.strips {
		if s == nil || len(s.withheld) == 0 {
			continue
		}
		for index := 0; index < len(s.withheld) && t.owner != nil; {
			w := s.withheld[index]
			if !s.isReady(w) {
				index++
				continue
			}
			s.removeWithheld(index)
			t.owner.LearnWithheld(s.cells, w.Updates, w.getValidMarks())
		}
		s.scheduleRequest()
	}
}

func (s *Strip) removeWithheld(index int) {
	s.withheldBytes -= s.withheld[index].byteCount
	s.withheld = slices.Delete(s.withheld, index, index+1)
	if len(s.withheld) == 0 {
		s.withheld = nil
	}
}

func (s *Strip) dropOldestBroadcast() {
	s.removeWithheld(0)
	s.tracker.owner.SuspectLoss(s.cells)
}

func (s *Strip) dropExpiredBroadcasts() {
	for len(s.withheld) > 0 && s.tracker.clock.Now-s.withheld[0].arrivedAt >= maxWithheldDuration {
		s.dropOldestBroadcast()
	}
}
