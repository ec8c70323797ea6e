package access

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// MaxScopeSize bounds the tiles and labels of one scope together.
const MaxScopeSize = 2048

// Label selects the tiles whose label Key has Value.
type Label struct{ Key, Value string }

// ParseLabel parses KEY=VALUE. The value may be empty, and may contain "=".
func ParseLabel(text string) (Label, error) {
	key, value, hasSeparator := strings.Cut(text, "=")
	if !hasSeparator || key == "" {
		return Label{}, fmt.Errorf("the label is %.80q, expected KEY=VALUE", text)
	}
	return Label{key, value}, nil
}

func (l Label) String() string { return l.Key + "=" + l.Value }

// Scope is the union of some tiles and of the tiles that have one of some labels. Both lists are sorted and distinct.
// It is evaluated against the present topology at each request, so it follows the labels.
type Scope struct {
	Tiles  []string
	Labels []Label
}

// NewScope returns nil, which includes every tile, if both lists are empty.
func NewScope(tiles []string, labels []Label) *Scope {
	if len(tiles) == 0 && len(labels) == 0 {
		return nil
	}
	compareLabels := func(a, b Label) int { return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(a.Value, b.Value)) }
	return &Scope{
		Tiles:  slices.Compact(slices.Sorted(slices.Values(tiles))),
		Labels: slices.Compact(slices.SortedFunc(slices.Values(labels), compareLabels)),
	}
}

// Includes reports whether the scope has the tile with this name and these labels.
func (s *Scope) Includes(tile string, labels map[string]string) bool {
	if s == nil {
		return true
	}
	if _, isListed := slices.BinarySearch(s.Tiles, tile); isListed {
		return true
	}
	for _, label := range s.Labels {
		if value, exists := labels[label.Key]; exists && value == label.Value {
			return true
		}
	}
	return false
}

// maxDescribedCount bounds the tiles and labels in a description.
const maxDescribedCount = 8

// String describes the scope in a bounded length.
func (s *Scope) String() string {
	if s == nil {
		return "all tiles"
	}
	var parts []string
	for _, tile := range s.Tiles[:min(len(s.Tiles), maxDescribedCount)] {
		parts = append(parts, fmt.Sprintf("tile %q", tile))
	}
	for _, label := range s.Labels[:min(len(s.Labels), maxDescribedCount)] {
		parts = append(parts, fmt.Sprintf("label %.80q", label))
	}
	if omittedCount := len(s.Tiles) + len(s.Labels) - len(parts); omittedCount > 0 {
		parts = append(parts, fmt.Sprintf("%d more", omittedCount))
	}
	return strings.Join(parts, ", ")
}
