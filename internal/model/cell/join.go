package cell

import "cmp"

// Join returns the least upper bound of a and b. If that equals a or b, Join returns that operand
// and does not allocate.
func Join(a, b Register) Register {
	// Most keys have one writer.
	switch {
	case a == "":
		return b
	case len(a) == a.firstSize() && b != "" && len(b) == b.firstSize() && a.firstOrigin() == b.firstOrigin():
		if compareEntries(a, b) >= 0 {
			return a
		}
		return b
	}
	aContributes, bContributes := false, false
	walkJoin(a, b, func(_ Register, order int) {
		aContributes, bContributes = aContributes || order > 0, bContributes || order < 0
	})
	switch {
	case !bContributes:
		return a
	case !aContributes:
		return b
	}
	buffer := make([]byte, 0, 128)
	walkJoin(a, b, func(entry Register, _ int) { buffer = append(buffer, entry...) })
	return Register(buffer)
}

// walkJoin visits each entry of the join. order is positive if only a has that entry, negative if only b has it,
// and 0 if both do. In place of an entry that the other side's floor removes, it visits "" with that side's order.
func walkJoin(a, b Register, visit func(entry Register, order int)) {
	aFloor, bFloor := a.GetFloor(), b.GetFloor()
	for len(a) > 0 || len(b) > 0 {
		var first, second Register
		if len(b) == 0 || len(a) > 0 && a.firstOrigin() <= b.firstOrigin() {
			first = a[:a.firstSize()]
		}
		if len(a) == 0 || len(b) > 0 && b.firstOrigin() <= a.firstOrigin() {
			second = b[:b.firstSize()]
		}
		a, b = a[len(first):], b[len(second):]
		entry, order, otherFloor := first, compareEntries(first, second), bFloor
		if order < 0 {
			entry, otherFloor = second, aFloor
		}
		if order == 0 || otherFloor == 0 || entry.firstTimestamp() > otherFloor || isSameLiveWrite(first, second) {
			visit(entry, order)
			continue
		}
		// The entry is dead. If the other side has an earlier write of its origin, that is dead too.
		if visit("", -order); first != "" && second != "" {
			visit("", order)
		}
	}
}

// isSameLiveWrite reports that both entries, either of which may be empty, list one write as live. Neither side's floor then
// removes it, although only one of them may have expired.
func isSameLiveWrite(a, b Register) bool {
	return a != "" && b != "" && a.firstTimestamp() == b.firstTimestamp() && a.firstKind() != KindSuperseded && b.firstKind() != KindSuperseded
}

// compareEntries orders two entries of one origin, either of which may be empty: by timestamp, then
// superseded above live. Comparing the bytes last puts expired above fresh. One version has one value, but the join
// stays commutative even if a node that lost all three copies of its log reuses a version.
func compareEntries(a, b Register) int {
	switch {
	case len(a) == 0 || len(b) == 0:
		return len(a) - len(b)
	case a.firstTimestamp() != b.firstTimestamp():
		return cmp.Compare(a.firstTimestamp(), b.firstTimestamp())
	case a.firstKind() != b.firstKind():
		return cmp.Compare(b.firstKind(), a.firstKind())
	default:
		return cmp.Compare(a, b)
	}
}
