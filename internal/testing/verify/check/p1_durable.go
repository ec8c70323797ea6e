package check

import "github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"

// checkSecondMachine forbids an acknowledgement that no backup can have taken part in.
func (c *checker) checkSecondMachine(record *history.Record, request *request) {
	if c.environment.externalFaults {
		return
	}
	c.countCase(RuleSecondMachine)
	tile := c.environment.tiles[request.tile]
	owners := tile.listServingNodes(record, record.Start, record.End)
	if c.findConfirmedTile(record) != nil && record.Owner != "" {
		owners = []string{record.Owner}
	}
	if c.environment.lackedBackup(tile, owners, request.start, record.End) {
		c.addViolation(RuleSecondMachine, record, "tile %q acknowledged a write although no backup was in reach of %v since it was sent",
			request.tile.Name, owners)
	}
}

// checkPredecessors requires w to supersede only earlier, concurrent writes.
func (c *checker) checkPredecessors(w *write) {
	c.countCase(RuleSupersedes)
	for _, predecessor := range w.predecessors {
		if predecessor.timestamp >= w.timestamp {
			c.addViolation(RuleSupersedes, nil, "%s: %s supersedes %s, whose timestamp is not lower", w.key, w, predecessor)
		} else if predecessor.sentAt > w.request.acknowledgedAt {
			c.addViolation(RuleSupersedes, nil, "%s: %s was acknowledged at %v and supersedes %s, which was sent at %v",
				w.key, w, w.request.acknowledgedAt, predecessor, predecessor.sentAt)
		}
	}
	if indirect := w.predecessors.findSuperseded(siblings.coversDirectly); indirect != nil {
		c.addViolation(RuleSupersedes, nil, "%s: %s supersedes %v, of which %s is not a direct predecessor", w.key, w, w.predecessors, indirect)
	}
}

// checkOriginOrder requires w to supersede its tile's previous acknowledged write. It finds a lost write
// even if nobody read the key before it was overwritten.
func (c *checker) checkOriginOrder(w, previous *write) {
	c.countCase(RuleNeverLost)
	if lost := w.predecessors.findMissing(siblings{previous}, w.request.acknowledgedAt); lost != nil {
		c.addViolation(RuleNeverLost, nil, "%s: %s (acknowledged at %v) supersedes %v, which lacks the same tile's %s (acknowledged at %v)",
			w.key, w, w.request.acknowledgedAt, w.predecessors, lost, lost.request.acknowledgedAt)
	}
}

// checkSupersedesHeld requires each write of request to supersede all that its tile held before it was sent.
// The tile's own writes are left to checkOriginOrder.
func (c *checker) checkSupersedesHeld(record *history.Record, request *request) {
	before := &read{record: record, start: request.start, view: view{}}
	for _, w := range request.writes {
		before.keys = append(before.keys, w.key)
		before.view[w.key] = siblings{w}
	}
	if missing := c.findUnseenHeld(before, request.tile); missing != nil {
		c.addViolation(RuleSupersedes, record, "%s: the write does not supersede %s, which tile %q held before", missing.key, missing, request.tile.Name)
	}
}

// checkNeverLost requires the final state of a tile to list or supersede every acknowledged write.
func (c *checker) checkNeverLost(final *read, key *key) {
	for _, writes := range key.acknowledged {
		c.countCase(RuleNeverLost)
		if lost := final.view[key].findMissing(writes[len(writes)-1:], final.record.End); lost != nil {
			c.addViolation(RuleNeverLost, final.record, "%s ends as %v at tile %q, which lacks %s (acknowledged at %v)",
				key, final.view[key], final.tile.Name, lost, lost.request.acknowledgedAt)
		}
	}
}
