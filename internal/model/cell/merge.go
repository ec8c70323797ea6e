package cell

import "cmp"

// Sibling is a live write as one tile sees it.
type Sibling struct {
	Timestamp uint64
	Origin    string
	Value     Value
	// ObservedAtMs and IsExpired are those of the entry's Freshness.
	ObservedAtMs uint64
	IsExpired    bool
}

// Compare returns a negative number if the rule prefers a to b. Both values must be in the same
// coordinates. Ties go to the higher (timestamp, origin name).
func (rule MergeRule) Compare(a, b Sibling) int {
	if rule != MergeLatest {
		// KindDeleted is below the kinds that hold a value, so a value is preferred to a delete.
		if order := cmp.Compare(b.Value.Kind, a.Value.Kind); order != 0 {
			return order
		}
		order := CompareValues(a.Value, b.Value)
		if rule == MergeMax {
			order = -order
		}
		if order != 0 {
			return order
		}
	}
	return cmp.Or(cmp.Compare(b.Timestamp, a.Timestamp), cmp.Compare(b.Origin, a.Origin))
}

// CompareReadings is Compare for a field with one reading for each tile. A delete only withdraws its tile's reading, so
// every rule prefers a value to it.
func (rule MergeRule) CompareReadings(a, b Sibling) int {
	return cmp.Or(cmp.Compare(b.Value.Kind, a.Value.Kind), rule.Compare(a, b))
}

// CompareValues orders two values of one kind.
func CompareValues(a, b Value) int {
	switch a.Kind {
	case KindInteger:
		return cmp.Compare(a.Integer(), b.Integer())
	case KindNumber:
		return cmp.Compare(a.Number(), b.Number())
	default:
		return cmp.Compare(a.text, b.text)
	}
}
