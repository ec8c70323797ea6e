package placement

import (
	"slices"
	"strings"
	"testing"
)

// testNode is written as its machine's letter and its cost, such as "a3".
type testNode string

func (n testNode) Domain() Domain { return Domain{Machine: string(n[0])} }

func (n testNode) getCost() float64 { return float64(n[len(n)-1]) }

func parseNodes(text string) (nodes []testNode) {
	for field := range strings.FieldsSeq(text) {
		nodes = append(nodes, testNode(field))
	}
	return nodes
}

func TestChooseTakesTheFirstCheapestPermittedCandidate(t *testing.T) {
	for _, test := range []struct {
		candidates, replicas string
		expected             testNode
	}{
		{"a3 b1 c1", "", "b1"},
		{"a3 b1 c2", "b9", "c2"},
		{"a3 b1 c2", "b9 c9", "a3"},
		{"a3 b1", "a9 b9", ""},
	} {
		actual, isFound := Choose(slices.Values(parseNodes(test.candidates)), parseNodes(test.replicas), testNode.getCost)
		if actual != test.expected || isFound != (test.expected != "") {
			t.Errorf("of %q beside %q, Choose returns %q and %t, expected %q", test.candidates, test.replicas, actual, isFound, test.expected)
		}
	}
}

func TestChooseWithoutCostsFollowsTheSelection(t *testing.T) {
	candidates := Select(parseNodes("a1 b2 c1 d1 e1"), 3, func(node testNode) bool { return node != "e1" })
	if actual, _ := Choose(candidates, parseNodes("d9 a9"), nil); actual != "b2" {
		t.Errorf("Choose returns %q, expected b2", actual)
	}
}

type sitedNode Domain

func (n sitedNode) Domain() Domain { return Domain(n) }

func TestSiteIsAFailureDomain(t *testing.T) {
	for replicas, expected := range map[string]bool{"x/a y/b z/c": true, "x/a y/b x/c": false, "/a /b /c": true, "/a /b /a": false} {
		var nodes []sitedNode
		for field := range strings.FieldsSeq(replicas) {
			site, machine, _ := strings.Cut(field, "/")
			nodes = append(nodes, sitedNode{site, machine})
		}
		if IsSpread(nodes) != expected || CanPlace(nodes[2], nodes[:2]) != expected {
			t.Errorf("%s: IsSpread is %t and CanPlace %t, expected %t", replicas, IsSpread(nodes), CanPlace(nodes[2], nodes[:2]), expected)
		}
	}
}
