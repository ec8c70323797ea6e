package cell

import (
	"cmp"
	"slices"
)

// AppendWithOrigins appends r with each origin but the floor's replaced by its image under convert, which must be injective
// and never return 0.
func (r Register) AppendWithOrigins(buffer []byte, convert func(TileID) TileID) []byte {
	entries := make([]Entry, 0, 4)
	for entry := range r.Entries() {
		if !entry.IsFloor() {
			entry.Origin = convert(entry.Origin)
		}
		entries = append(entries, entry)
	}
	slices.SortFunc(entries, func(a, b Entry) int { return cmp.Compare(a.Origin, b.Origin) })
	for _, entry := range entries {
		buffer = appendEntry(buffer, entry)
	}
	return buffer
}
