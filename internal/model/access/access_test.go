package access

import (
	"fmt"
	"strings"
	"testing"
)

func TestScopeIsTheUnionOfTilesAndLabels(t *testing.T) {
	scope := NewScope([]string{"west", "east", "west"}, []Label{{"line", "red"}, {"depot", ""}})
	for _, test := range []struct {
		tile       string
		labels     map[string]string
		isIncluded bool
	}{
		{"west", nil, true}, {"east", map[string]string{"line": "blue"}, true}, {"wes", nil, false}, {"", nil, false},
		{"north", map[string]string{"line": "red"}, true}, {"north", map[string]string{"line": "red2"}, false},
		{"north", map[string]string{"depot": ""}, true}, {"north", map[string]string{"other": ""}, false},
	} {
		if actual := scope.Includes(test.tile, test.labels); actual != test.isIncluded {
			t.Errorf("Includes(%q, %v) is %t, expected %t", test.tile, test.labels, actual, test.isIncluded)
		}
	}
	if !NewScope(nil, nil).Includes("any", nil) {
		t.Error("an empty scope excludes a tile, expected no limit")
	}
}

func TestValidateNamesTheCause(t *testing.T) {
	manyTiles := make([]string, MaxScopeSize+1)
	for expected, token := range map[string]Token{
		"expected 1 to 64":  {Name: "a b", Role: RoleRead},
		"reserved":          {Name: "write", Role: RoleRead},
		"expected read":     {Name: "a"},
		"cannot be limited": {Name: "a", Role: RoleAdmin, Scope: NewScope([]string{"west"}, nil)},
		"common label":      {Name: "a", Role: RoleRead, Scope: &Scope{Tiles: manyTiles}},
	} {
		if err := token.Validate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected %q", err, expected)
		}
	}
}

func TestSetRefusesDuplicatesAndExcess(t *testing.T) {
	set := new(Set)
	for revision := uint64(1); revision <= MaxTokenCount; revision++ {
		set.Tokens = append(set.Tokens, &Token{Name: fmt.Sprint(revision), Revision: revision})
	}
	if _, err := set.Add(&Token{Name: "new", Revision: MaxTokenCount + 1}); err == nil {
		t.Error("a token beyond MaxTokenCount was added")
	}
	smaller := set.Remove("7", MaxTokenCount+1)
	if _, err := smaller.Add(&Token{Name: "8", Revision: MaxTokenCount + 2}); err == nil {
		t.Error("a name was added twice")
	}
	if smaller.FindByRevision(7) != nil || set.FindByRevision(7).Name != "7" || smaller.FindByRevision(8).Name != "8" {
		t.Error("Remove has changed its receiver, or has removed another token")
	}
}

func TestBearerRoundTrip(t *testing.T) {
	expected := Bearer{Origin: 0xabc, Revision: 42, Secret: GenerateSecret()}
	if actual, isNamed := ParseBearer(expected.String()); !isNamed || actual != expected {
		t.Errorf("the bearer is %+v, expected %+v", actual, expected)
	}
	for _, text := range []string{"", "sheaf_write_" + expected.Secret, expected.String() + "0", strings.Replace(expected.String(), "_42_", "__", 1)} {
		if _, isNamed := ParseBearer(text); isNamed {
			t.Errorf("%q was parsed as a named token", text)
		}
	}
}
