package check

import "slices"

// checkAtomicity requires a tile's own state to include all the writes of one of its requests, or none.
func (c *checker) checkAtomicity(r *read) {
	for _, listed := range r.view {
		for _, w := range listed {
			if w.request == nil || w.request.tile != r.tile || len(w.request.writes) == 1 {
				continue
			}
			c.countCase(RuleAtomicity)
			for _, other := range w.request.writes {
				if r.view[other.key].findMissing(siblings{other}, r.record.End) != nil && slices.Contains(r.keys, other.key) {
					c.addViolation(RuleAtomicity, r.record, "tile %q lists %s of %s without %s of %s, from the same request",
						r.tile.Name, w, w.key, other, other.key)
					return
				}
			}
		}
	}
}

// checkUnknownAtomicity requires a request with an unknown outcome to count entirely or not at all: if one of
// its writes was seen, the final state of each other key, or a delete that may have been purged, must descend from
// an opaque write.
func (c *checker) checkUnknownAtomicity(converged view) {
	for _, request := range c.requests.all {
		// A delete has no value by which to tell its request from another one.
		seen := slices.IndexFunc(request.proposals, func(p *proposal) bool { return p.observed != nil && p.value != value{} })
		if seen < 0 {
			continue
		}
		c.countCase(RuleAtomicity)
		for _, proposed := range request.proposals {
			if key := proposed.key; len(key.uncertainDeletes) == 0 &&
				!slices.ContainsFunc(slices.Concat(converged[key], key.deletes), func(w *write) bool { return w.horizon > 0 }) {
				c.addViolation(RuleAtomicity, nil, "the request that wrote %s of %s never took effect on %s",
					request.proposals[seen].observed, request.proposals[seen].key, proposed.key)
			}
		}
	}
}
