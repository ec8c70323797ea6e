package topology

// deriveTTLStarts returns Lineage.TTLStarts for next, or nil if that is empty.
func (t *Topology) deriveTTLStarts(next *Topology, succession Succession) map[FieldID]uint64 {
	starts := map[FieldID]uint64{}
	for name, field := range next.FieldsByName {
		if previous := t.FieldsByName[name]; previous != nil && field.TTL != 0 && succession.KeepsTTLStarts {
			inheritEntry(starts, t.Lineage.TTLStarts, NewFieldID(name), previous.TTL != 0, succession.Time)
		}
	}
	if len(starts) == 0 {
		return nil
	}
	return starts
}
