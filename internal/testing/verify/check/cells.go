package check

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"slices"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
)

// view holds the siblings that a read lists for each key.
type view map[*key]siblings

// value is a comparable form of a Value. The zero value is a delete.
type value struct {
	fieldType string
	// integer is an integer's value, or the hash of a text.
	integer int64
	number  float64
}

var textSeed = maphash.MakeSeed()

func (v value) String() string {
	switch v.fieldType {
	case model.TypeInteger:
		return fmt.Sprint(v.integer)
	case model.TypeNumber:
		return fmt.Sprint(v.number)
	case model.TypeText:
		return fmt.Sprintf("text with hash %x", uint64(v.integer))
	default:
		return "no value"
	}
}

func toValue(message *sheafv1.Value) value {
	switch kind := message.GetKind().(type) {
	case *sheafv1.Value_Integer:
		return value{fieldType: model.TypeInteger, integer: kind.Integer}
	case *sheafv1.Value_Number:
		return value{fieldType: model.TypeNumber, number: kind.Number}
	case *sheafv1.Value_Text:
		return value{fieldType: model.TypeText, integer: int64(maphash.String(textSeed, kind.Text))}
	default:
		return value{}
	}
}

func (v value) transform(function model.Map, field *model.Field) value {
	if v.fieldType == model.TypeInteger {
		v.integer = function.Apply(v.integer, field.Modulus)
	}
	return v
}

func (k *key) toRootValue(tile *model.Tile, message *sheafv1.Value) value {
	return toValue(message).transform(k.toRoot[tile], k.field)
}

// listedWrite is a Cell or a Conflict.
type listedWrite interface {
	GetValue() *sheafv1.Value
	GetOverlapValue() *sheafv1.Value
	GetVersion() *sheafv1.Version
	GetDeleted() bool
}

// decodeCells checks cells, as read at tile, and returns their view. overlap is nil for ReadTile.
func (c *checker) decodeCells(record *history.Record, tile *model.Tile, overlap *model.Overlap, cells []*sheafv1.Cell) view {
	decoded := make(view, len(cells))
	c.report.Rules[RuleCells].Judged += len(cells)
	for _, cell := range cells {
		if slices.Contains(c.header.IgnoredFields, cell.GetField()) {
			continue
		}
		key := c.findKey(tile, cell.GetStrip(), cell.GetField(), cell.GetKey())
		if key == nil || overlap != nil && !slices.Contains(overlap.Strips, key.strip) {
			c.addViolation(RuleCells, record, "cell %s/%s/%q is outside what was read", cell.GetStrip(), cell.GetField(), cell.GetKey())
			continue
		}
		if _, repeated := decoded[key]; repeated {
			c.addViolation(RuleCells, record, "%s is listed twice", key)
		}
		if cell.GetVersion() == nil {
			if cell.GetValue() != nil || cell.GetDeleted() || len(cell.GetConflicts()) > 0 {
				c.addViolation(RuleCells, record, "%s has content but no version", key)
			}
			decoded[key] = nil
			continue
		}
		listed := make(siblings, 1, 1+len(cell.GetConflicts()))
		listed[0] = c.decodeListedWrite(record, tile, overlap, key, cell)
		for _, conflict := range cell.GetConflicts() {
			listed = append(listed, c.decodeListedWrite(record, tile, overlap, key, conflict))
		}
		if len(listed) > 1 {
			slices.SortFunc(listed[1:], func(a, b *write) int { return a.compare(b.version) })
			c.checkSiblings(record, key, listed)
			c.checkShownWrite(record, key, listed)
		}
		key.noteReturned(record, tile, listed)
		decoded[key] = listed
	}
	return decoded
}

func (c *checker) decodeListedWrite(record *history.Record, tile *model.Tile, overlap *model.Overlap, key *key, listed listedWrite) *write {
	w, actual := key.findWrite(listed.GetVersion()), toValue(listed.GetValue())
	if !w.hasValue {
		w.value, w.hasValue = actual.transform(key.toRoot[tile], key.field), true
		c.checkOpaqueWrite(record, w)
	}
	if w.sentAt > record.End {
		c.addViolation(RuleKnownWrite, record, "%s lists %s, which was first sent at %v without being refused", key, w, w.sentAt)
	}
	if expected := w.value.transform(key.toRoot[tile].Invert(), key.field); actual != expected {
		c.addViolation(RuleCells, record, "%s at tile %q: version %s reads %s, expected %s", key, tile.Name, w, actual, expected)
	}
	if listed.GetDeleted() != (actual == value{}) {
		c.addViolation(RuleCells, record, "%s: version %s has deleted=%t with %s", key, w, listed.GetDeleted(), actual)
	}
	if overlap != nil {
		expected := actual.transform(overlap.FindRestriction(tile, key.strip, key.field.Name), key.field)
		if overlapValue := toValue(listed.GetOverlapValue()); overlapValue != expected {
			c.addViolation(RuleCells, record, "%s: version %s has overlapValue %s, expected %s", key, w, overlapValue, expected)
		}
	}
	return w
}

// checkSiblings requires conflicts to be concurrent as far as the tile can know, and the shown write to follow
// the field's merge rule.
func (c *checker) checkSiblings(record *history.Record, key *key, listed siblings) {
	if superseded := listed.findSuperseded(siblings.coversDirectly); superseded != nil {
		c.addViolation(RuleCells, record, "%s lists %v, although another of them supersedes %s", key, listed, superseded)
	} else if listed.findSuperseded(siblings.covers) != nil {
		c.report.LateConflicts++
	}
	for _, conflict := range listed[1:] {
		if isPreferred(key.field, conflict, listed[0]) {
			c.addViolation(RuleCells, record, "%s shows %s (%s), but its merge rule prefers %s (%s)",
				key, listed[0], listed[0].value, conflict, conflict.value)
		}
	}
}

// isPreferred reports whether the field's merge rule must show a rather than b. The promises leave ties
// under min and max open; RuleIdentical and RuleConvergent require every tile to break them alike.
func isPreferred(field *model.Field, a, b *write) bool {
	if field.Merge != model.MergeMin && field.Merge != model.MergeMax {
		return a.compare(b.version) > 0
	}
	if a.value == (value{}) || b.value == (value{}) {
		return a.value != value{}
	}
	order := cmp.Or(cmp.Compare(a.value.integer, b.value.integer), cmp.Compare(a.value.number, b.value.number))
	return field.Type != model.TypeText && order != 0 && order > 0 == (field.Merge == model.MergeMax)
}

func (c *checker) checkConflictCount(record *history.Record, response *sheafv1.ReadOverlapResponse) {
	var expected uint32
	for _, cell := range response.GetCells() {
		if len(cell.GetConflicts()) > 0 && !cell.GetWithinTolerance() {
			expected++
		}
	}
	if response.GetConflictCount() != expected {
		c.addViolation(RuleCells, record, "conflictCount is %d, expected %d", response.GetConflictCount(), expected)
	}
}
