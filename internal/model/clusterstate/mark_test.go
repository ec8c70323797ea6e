package clusterstate

import "testing"

// K351: a copy of revision 7 that had stored the gap of its restore counted as discarded.
func TestMarkJudgesACopyAtTheRevisionThatWasCopied(t *testing.T) {
	mark := Mark{Generation: 1, Gap: Gap{From: 7, To: 5000}}
	state := &State{Revision: 9001, Gaps: []Gap{{From: 7, To: 9000}}}
	for copiedRevision, expected := range map[uint64]bool{6: false, 7: false, 9000: true, 9001: true} {
		if actual := mark.DiscardsAt(state, copiedRevision); actual != expected {
			t.Errorf("DiscardsAt of revision %d is %t, expected %t", copiedRevision, actual, expected)
		}
	}
}
