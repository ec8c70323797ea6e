package topology

import "testing"

// Stored format 3 has the former member, but no entry in ReuseTimes.
func TestFormerMemberShowsThatATileNameIsReused(t *testing.T) {
	previous := &Topology{RoutesByTile: map[string]*Route{"present": {}}}
	previous.Lineage.Strips = map[StripID]StripLineage{1: {FormerMembers: []FormerMember{{Name: "removed"}, {Name: "present"}}}}
	next := &Topology{RoutesByTile: map[string]*Route{"present": {}, "removed": {}, "new": {}}}
	times := previous.deriveReuseTimes(next, Succession{Time: 7})
	if len(times) != 1 || times[NewTileID("removed")] != ComputeIssueTimeLimit(0) {
		t.Errorf("the reuse times are %v, expected only %d for the removed tile", times, ComputeIssueTimeLimit(0))
	}
}
