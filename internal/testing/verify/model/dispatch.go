package model

import "slices"

// The names of File.Dispatch. Its tiles share one strip, whose claims the middle one does not decide.
//
//	dispatch-a ---- dispatch-b ---- dispatch-c
const (
	DispatchStrip = "dispatch-line"
	ReadingField  = "dispatch-reading"
	HolderField   = "dispatch-holder"
	// ReadingTolerance and ReadingTTLMs are the properties of ReadingField.
	ReadingTolerance = 10
	ReadingTTLMs     = 700
)

// NewDispatch places the tiles on the first, the middle and the last of nodes.
func NewDispatch(nodes []Node) *File {
	strips := []FileStrip{{Name: DispatchStrip}}
	return &File{
		Fields: []Field{
			{Name: ReadingField, Type: TypeNumber, Merge: MergeMax, Supersedes: "own", Tolerance: ReadingTolerance, TTLMs: ReadingTTLMs},
			{Name: HolderField, Type: TypeText, Exclusive: true},
		},
		Tiles: []FileTile{
			{Name: "dispatch-a", Node: nodes[0].Name}, {Name: "dispatch-b", Node: nodes[len(nodes)/2].Name},
			{Name: "dispatch-c", Node: nodes[len(nodes)-1].Name},
		},
		Overlaps: []FileOverlap{
			{Name: "dispatch-a-b", Tiles: [2]string{"dispatch-a", "dispatch-b"}, Strips: strips},
			{Name: "dispatch-b-c", Tiles: [2]string{"dispatch-b", "dispatch-c"}, Strips: strips},
		},
	}
}

// Merge returns f with the fields, tiles and overlaps of other, which may be nil.
func (f *File) Merge(other *File) *File {
	merged := *f
	if other != nil {
		merged.Fields, merged.Tiles = slices.Concat(f.Fields, other.Fields), slices.Concat(f.Tiles, other.Tiles)
		merged.Overlaps = slices.Concat(f.Overlaps, other.Overlaps)
	}
	return &merged
}

// RemoveSpecialFields removes the fields whose writes do not simply supersede all that their tile holds, and returns their names.
func (f *File) RemoveSpecialFields() (names []string) {
	f.Fields = slices.DeleteFunc(f.Fields, func(field Field) bool {
		isSpecial := field.Supersedes == "own" || field.Tolerance != 0 || field.TTLMs != 0 || field.Exclusive
		if isSpecial {
			names = append(names, field.Name)
		}
		return isSpecial
	})
	return names
}
