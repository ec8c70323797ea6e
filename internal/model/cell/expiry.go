package cell

// CanExpire reports that the entry is a value which has not expired.
func (e Entry) CanExpire() bool { return e.Value.Kind > KindDeleted && !e.IsExpired }

// HasExpiredValue reports that some entry has the flag.
func (r Register) HasExpiredValue() bool {
	for ; len(r) > 0; r = r[r.firstSize():] {
		if r[16]&flagExpired != 0 {
			return true
		}
	}
	return false
}

// Expire returns r with the flag on each value that can expire and is selected.
func (r Register) Expire(isSelected func(Version) bool) Register {
	buffer := make([]byte, 0, len(r))
	for entry := range r.Entries() {
		entry.IsExpired = entry.IsExpired || entry.CanExpire() && isSelected(entry.Version)
		buffer = appendEntry(buffer, entry)
	}
	return Register(buffer)
}

// VisitExpiringChanges calls visit for each origin whose value that can expire differs between previous and r. It passes the
// timestamp of that value in r, or 0 if r has none.
func (r Register) VisitExpiringChanges(previous Register, visit func(Version)) {
	for len(r) > 0 || len(previous) > 0 {
		var origin TileID
		if len(previous) == 0 || len(r) > 0 && r.firstOrigin() <= previous.firstOrigin() {
			origin = r.firstOrigin()
		} else {
			origin = previous.firstOrigin()
		}
		before, after := previous.takeExpiring(origin), r.takeExpiring(origin)
		if before != after {
			visit(Version{origin, after})
		}
	}
}

// takeExpiring drops the first entry if it has origin, and returns its timestamp if it can expire.
func (r *Register) takeExpiring(origin TileID) (timestamp uint64) {
	first := *r
	if len(first) == 0 || first.firstOrigin() != origin {
		return 0
	}
	*r = first[first.firstSize():]
	if first.firstKind() <= KindDeleted || first[16]&flagExpired != 0 {
		return 0
	}
	return first.firstTimestamp()
}
