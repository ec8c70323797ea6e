package client

import sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"

// Integer returns a value for a field of type "integer".
func Integer(value int64) *sheafv1.Value {
	return &sheafv1.Value{Kind: &sheafv1.Value_Integer{Integer: value}}
}

// Number returns a value for a field of type "number".
func Number(value float64) *sheafv1.Value {
	return &sheafv1.Value{Kind: &sheafv1.Value_Number{Number: value}}
}

// Text returns a value for a field of type "text".
func Text(value string) *sheafv1.Value {
	return &sheafv1.Value{Kind: &sheafv1.Value_Text{Text: value}}
}

// Put returns a write that sets a key. The value is in the coordinates of the tile written to.
func Put(strip, field, key string, value *sheafv1.Value) *sheafv1.Write {
	return &sheafv1.Write{Strip: strip, Field: field, Key: key, Value: value}
}

// Delete returns a write that deletes a key.
func Delete(strip, field, key string) *sheafv1.Write {
	return &sheafv1.Write{Strip: strip, Field: field, Key: key, Delete: true}
}

// Check returns a write that changes nothing, and fails its request unless the key meets precondition.
func Check(strip, field, key string, precondition *sheafv1.Precondition) *sheafv1.Write {
	return &sheafv1.Write{Strip: strip, Field: field, Key: key, Precondition: precondition, CheckOnly: true}
}

// Claim returns a write that sets a key of an exclusive field if it is still as in current, which is nil for an absent key.
// The caller must find current free: absent, deleted or expired. The timestamp of the result's version is the fencing token.
func Claim(strip, field, key string, holder *sheafv1.Value, current *sheafv1.Cell) *sheafv1.Write {
	return &sheafv1.Write{Strip: strip, Field: field, Key: key, Value: holder, Precondition: IfUnchanged(current)}
}

// IfUnchanged returns a precondition that holds while the key has exactly the siblings of cell: its
// version and those of its conflicts. For nil or a cell with no version, it expects a key that was
// never written.
func IfUnchanged(cell *sheafv1.Cell) *sheafv1.Precondition {
	precondition := &sheafv1.Precondition{}
	if version := cell.GetVersion(); version != nil {
		precondition.Versions = append(precondition.Versions, version)
	}
	for _, conflict := range cell.GetConflicts() {
		precondition.Versions = append(precondition.Versions, conflict.Version)
	}
	return precondition
}
