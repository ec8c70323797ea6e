package cell

import "iter"

// ListGainedOrigins yields the origin of each live write of r whose version previous does not list.
func (r Register) ListGainedOrigins(previous Register) iter.Seq[TileID] {
	return func(yield func(TileID) bool) {
		for rest, known := r.skipSuperseded(), previous; len(rest) > 0; rest = rest.skipToNextLive() {
			origin := rest.firstOrigin()
			known = known.skipBelow(origin)
			isKnown := len(known) > 0 && known.firstOrigin() == origin && known.firstTimestamp() == rest.firstTimestamp()
			if !isKnown && !yield(origin) {
				return
			}
		}
	}
}

// GetTimestamp returns that of the entry of origin, live or not, or 0 if r has none.
func (r Register) GetTimestamp(origin TileID) uint64 {
	if r = r.skipBelow(origin); len(r) > 0 && r.firstOrigin() == origin {
		return r.firstTimestamp()
	}
	return 0
}
