package tile

import "time"

// A tile that is written all the time need not use each append for its learned cells, since another will follow. It logs them
// about as seldom as an unwritten tile does, and a busy key then enters the log once for many writes. In the rush hour they were
// a third of the log (journal/decisions/rush-hour.md). Only a node that is short of CPU time does this, because on a slow link
// the clients' commits queue behind the larger records.

// The interval is between minBusyLogInterval and maxBusyLogInterval, and differs from tile to tile so that a node's tiles do not log together.
// An append then still precedes the timer of logInterval.
const (
	minBusyLogInterval = 1100 * time.Millisecond
	maxBusyLogInterval = logInterval - minLogInterval
)

// postponesLearnedCells runs when other records are about to leave, and reports whether later ones will do for addLearnedCells.
func (t *ownedTile) postponesLearnedCells() bool {
	now, interval := t.host.Clock.Now, minBusyLogInterval+time.Duration(uint64(t.section.ID)%uint64(maxBusyLogInterval-minBusyLogInterval))
	// The clients of an overloaded node send seldom, and many writes at once.
	isBusy := now-t.recordsSentAt < minLogInterval*time.Duration(1+t.extraWriteCount-t.sentExtraWriteCount)
	t.recordsSentAt, t.sentExtraWriteCount = now, t.extraWriteCount
	return isBusy && t.host.Logs.IsBusy && now-t.sealedAt < interval && !t.isDraining
}
