package check

// checkReadYourWrites requires a tile's own state to list or supersede every write that the tile
// acknowledged before the read began. For an agreed read, RuleFresh implies the same.
func (c *checker) checkReadYourWrites(r *read) {
	c.countCase(RuleReadYourWrites)
	if missing := r.findUnseenAcknowledged(r.tile); missing != nil {
		c.addViolation(RuleReadYourWrites, r.record, "tile %q has %v for %s, which lacks its own %s (acknowledged at %v)",
			r.tile.Name, r.view[missing.key], missing.key, missing, missing.request.acknowledgedAt)
	}
}
