package topology

// NameRevisions holds the revisions that created the strips and fields of one generation, like a Lineage.
type NameRevisions struct {
	Fields map[FieldID]uint64 `json:"fields,omitempty"`
	Strips map[StripID]uint64 `json:"strips,omitempty"`
}

// GetIDs returns the IDs that a strip and a field had in that generation. r may be nil, which stands for a first generation.
func (r *NameRevisions) GetIDs(stripName, fieldName string) (StripID, FieldID) {
	strip, field := NewStripID(stripName), NewFieldID(fieldName)
	if r == nil {
		return strip, field
	}
	return deriveID(strip, r.Strips[strip]), deriveID(field, r.Fields[field])
}

// deriveFormat3Names returns the names of the last generation before the upgrade. The receipts of stored format 3 hash
// their IDs, which a retry needs also after their removal.
func (l *Lineage) deriveFormat3Names() *NameRevisions {
	if l.Format3Names != nil {
		return l.Format3Names
	}
	names := &NameRevisions{Fields: l.Fields, Strips: map[StripID]uint64{}}
	for id, strip := range l.Strips {
		if strip.Revision != 0 {
			names.Strips[id] = strip.Revision
		}
	}
	return names
}
