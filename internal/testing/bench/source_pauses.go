package bench

import "time"

// VisitPauses passes each pause of the named node that begins within length of the start of the run to visit.
func (s *Source) VisitPauses(nodeName string, length time.Duration, visit func(start, duration time.Duration)) {
	schedule := PauseSchedule{Seed: s.plan.Seed}
	for periodIndex := int64(0); s.plan.Pauses && schedule.getStart(nodeName, periodIndex) < length; periodIndex++ {
		visit(schedule.getStart(nodeName, periodIndex), pauseDuration)
	}
}

// AreRunning reports whether neither named tile was paused during an operation, by the same rule as Run.
// scheduledAt counts from the start of the run.
func (s *Source) AreRunning(scheduledAt, latency time.Duration, firstTile, secondTile string) bool {
	tiles := s.plan.model.tilesByName
	return !s.plan.Pauses || PauseSchedule{Seed: s.plan.Seed}.areRunning(scheduledAt, latency, tiles[firstTile], tiles[secondTile])
}

// IsBusiest reports whether the named overlap takes the most writes and reads.
func (s *Source) IsBusiest(overlapName string) bool {
	return s.plan.busiestOverlaps[0].name == overlapName
}
