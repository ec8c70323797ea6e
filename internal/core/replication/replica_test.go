package replication

import (
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
)

func TestCommonLengthAfterAnAbortThatTheElectionMissed(t *testing.T) {
	makeChild := func(parent *stored.Header, epoch stored.Epoch, length uint64) *stored.Header {
		return &stored.Header{Epoch: epoch, BaseLength: length, Ancestors: listAncestors(parent, length)}
	}
	grandparent := &stored.Header{Epoch: stored.Epoch{Number: 3}}
	parent := makeChild(grandparent, stored.Epoch{Number: 4}, 50)
	aborted := makeChild(parent, stored.Epoch{Number: 4, AbortCount: 1}, 100)
	for name, test := range map[string]struct {
		parent                    *stored.Header
		baseLength, end, expected uint64
	}{
		"the new epoch has the aborted records": {parent, 150, 200, 100},
		"the new epoch is shorter":              {parent, 80, 200, 80},
		"the other log is partly staged":        {parent, 150, 70, 70},
		"the election saw the abort":            {aborted, 150, 200, 150},
		"the ancestor has another number":       {grandparent, 60, 200, 0},
	} {
		header := makeChild(test.parent, stored.Epoch{Number: 5}, test.baseLength)
		if actual := getCommonLength(header, aborted, test.end); actual != test.expected {
			t.Errorf("%s: the common length is %d, expected %d", name, actual, test.expected)
		}
	}
}
