package expiry

import "time"

// Each tile of a wide strip flags a value by its own tile time. If they did so at different moments, no two overlaps of a busy strip
// would agree on the same flags, and a district could prove none of them by its source (package coverage). Tiles with such values
// therefore take their steps at the multiples of stepInterval on the wall clock, and let a flag wait for the step that the write's
// timestamp gives. That only delays a flag, by at most maxAlignmentDelay, so a wrong wall clock costs the alignment and nothing else.

const (
	// alignmentLag covers the way of a write to a tile, and its wait for the stamp.
	alignmentLag      = 2 * stepInterval
	maxAlignmentDelay = alignmentLag + stepInterval
	// stepTolerance is how long before its multiple of stepInterval a step may run.
	stepTolerance = stepInterval / 10
)

// computeDeadline returns the tile time at which the stamped value v is due.
func (t *Tracker) computeDeadline(v *heldValue) time.Duration {
	freshDuration := addMargins(v.cell.Field.TTL)
	deadline := v.stamp + freshDuration
	if !v.cell.Strip.IsWide() {
		return deadline
	}
	t.isAligned = true
	commonWall := roundUpToStep(v.timestamp + uint64((freshDuration + alignmentLag).Microseconds()))
	ownWall := t.tileTime.wall + uint64((deadline - t.tileTime.elapsed + stepTolerance).Microseconds())
	if commonWall > ownWall && commonWall-ownWall <= uint64(maxAlignmentDelay.Microseconds()) {
		deadline += time.Duration(commonWall-ownWall) * time.Microsecond
	}
	return deadline
}

// computeStepTime returns the node time of the first step that is at least delay away. Unless the steps are aligned, that is
// also at least stepInterval away.
func (t *Tracker) computeStepTime(delay time.Duration) time.Duration {
	if !t.isAligned {
		return t.clock.Now + max(delay, stepInterval)
	}
	stepWall := roundUpToStep(t.clock.Wall + uint64(max(delay, stepTolerance).Microseconds()))
	return t.clock.Now + time.Duration(stepWall-t.clock.Wall)*time.Microsecond
}

func roundUpToStep(wall uint64) uint64 {
	const stepMicroseconds = uint64(stepInterval / time.Microsecond)
	return (wall + stepMicroseconds - 1) / stepMicroseconds * stepMicroseconds
}
