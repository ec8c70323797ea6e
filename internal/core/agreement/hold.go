package agreement

// An edge whose two tiles share a machine may agree only on cells that its coordinator's backups hold.
// While nobody uses the edge, or no backup is in reach, the node may join a cell before that and hold the
// edge instead. A held edge sends no message and accepts no version, so no version includes the cell too early.

// Hold suspends the edge until a matching Release.
func (e *Edge) Hold() { e.holdCount++ }

// Release ends one Hold.
func (e *Edge) Release() {
	e.holdCount--
	e.touch()
}

// IsInUse reports that a hold would delay a read or a watch on either side, or already delays a message.
func (e *Edge) IsInUse() bool {
	return e.HasReaders() || e.received.HasReaders || e.isWaitingForRelease()
}

func (e *Edge) isWaitingForRelease() bool { return e.holdCount > 0 && e.hasMessage() }
