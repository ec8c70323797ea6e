package tile

import "github.com/sarnhold-transit/sheafstore/internal/model/topology"

// A write that an accepted loss has taken may have a timestamp that the clock has not passed: from a fast clock, from the value that it
// has superseded, or from its producer's issue time. It would replace a new write when it returns from a neighbour. During the loss
// window the tile therefore writes a shared strip only once it holds a view of each member. No advice dates a claim further ahead.

// mayLackFutureWrites holds only for the first owner below version.LossWindows.
func (t *ownedTile) mayLackFutureWrites(strip *topology.LocalStrip) bool {
	h := t.host
	isInWindow := t.producers.IsInLossWindow(h.Clock.Now) || t.lost.isEpochOfAcceptance && h.Clock.Now < t.takeover.startedAt+h.ProducerRetention
	return isInWindow && len(strip.Overlaps) > 0 && !t.GetTree(t.section.Strips[strip.Index]).HasAllViews()
}

// collectFutureWrites runs when the owner epoch begins.
func (t *ownedTile) collectFutureWrites() {
	for _, strip := range t.section.Strips {
		if t.mayLackFutureWrites(strip.LocalStrip) {
			t.GetTree(strip).CollectAllViews()
			t.purger.Schedule()
		}
	}
}

func (t *ownedTile) checkFutureWrites(request *WriteRequest) *Error {
	for index := 0; t.lost.acceptedTimestamp > verifiedTimestamp && index < len(request.Writes); index++ {
		if strip := request.Writes[index].Strip; t.mayLackFutureWrites(strip) {
			return NewRefusal(CodeUnavailable, "tile %q has accepted a loss of data, and the other tiles of strip %q may hold lost writes that would "+
				"replace new ones; reconnect those tiles, or retry for up to %v", strip.Tile.Name, strip.Name, t.host.ProducerRetention)
		}
	}
	return nil
}
