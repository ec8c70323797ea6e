package topology

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/version"
)

// Some changes are safe only with records that an earlier release cannot store, so they wait for the finalization. This is no part
// of Diff: a controller of that release accepts them, so the nodes must still be able to follow such a generation.

// ListVersionRefusals describes the changes from previous, which has its lineage, to next that are unsafe at clusterVersion.
func ListVersionRefusals(previous, next *Topology, clusterVersion version.Cluster) []string {
	refusals := ListAddedTTLRefusals(previous, next, clusterVersion)
	if err := clusterVersion.Require(version.ClaimRoutes); err != nil {
		for _, change := range listRouteChanges(previous, next) {
			refusals = append(refusals, fmt.Sprintf("%s, so a retried claim could commit twice: %v", change, err))
		}
	}
	if err := clusterVersion.Require(version.FormerStoredIDs); err != nil {
		for _, change := range listEndedJoins(previous, next) {
			refusals = append(refusals, fmt.Sprintf("%s, so its retained changes would name no strip: %v", change, err))
		}
	}
	return refusals
}

// ListUnroutedRetryRefusals follows ListVersionRefusals after the finalization. The claims from before it have no route,
// and may be retried for another retryTime.
func ListUnroutedRetryRefusals(previous, next *Topology, retryTime time.Duration) (refusals []string) {
	if retryTime <= 0 {
		return nil
	}
	for _, change := range listRouteChanges(previous, next) {
		refusals = append(refusals, fmt.Sprintf("%s, so the retry of a claim from before the finalization of the upgrade could commit twice; "+
			"repeat the command in %v, when such retries have ended", change, (retryTime+time.Second).Truncate(time.Second)))
	}
	return refusals
}

// listRouteChanges finds the changes after which another tile may count the retry of a claim.
func listRouteChanges(previous, next *Topology) []string {
	return slices.Concat(listRemovedExclusiveFields(previous, next), listReusedClaimTiles(previous, next), listEndedDeciders(previous, next))
}

// ListAddedTTLRefusals is the part of ListVersionRefusals that also concerns a restore, whose snapshot has the topology previous.
func ListAddedTTLRefusals(previous, next *Topology, clusterVersion version.Cluster) (refusals []string) {
	err := clusterVersion.Require(version.TTLStarts)
	for _, field := range next.Fields {
		if earlier := previous.FieldsByName[field.Name]; err != nil && earlier != nil && earlier.TTL == 0 && field.TTL != 0 {
			refusals = append(refusals, fmt.Sprintf("field %q gains ttl_ms, so its older values would unsettle their strips: %v", field.Name, err))
		}
	}
	return refusals
}

func listRemovedExclusiveFields(previous, next *Topology) (changes []string) {
	for _, field := range previous.Fields {
		if field.IsExclusive && next.FieldsByName[field.Name] == nil {
			changes = append(changes, fmt.Sprintf("the exclusive field %q is removed", field.Name))
		}
	}
	return changes
}

// listReusedClaimTiles finds the tiles that could forward, as a claim, a request which an earlier tile of their name has committed.
func listReusedClaimTiles(previous, next *Topology) (changes []string) {
	if !HasExclusiveField(next.Fields) {
		return nil
	}
	isAdded := func(field *Field) bool { return field.IsExclusive && previous.FieldsByName[field.Name] == nil }
	addedIndex := slices.IndexFunc(next.Fields, isAdded)
	for _, tile := range next.File.Tiles {
		switch {
		case previous.Lineage.ReuseTimes[NewTileID(tile.Name)] == 0:
		case previous.RoutesByTile[tile.Name] == nil:
			changes = append(changes, fmt.Sprintf("tile %q is added under the name of a removed tile, beside an exclusive field", tile.Name))
		case addedIndex >= 0:
			changes = append(changes, fmt.Sprintf("the exclusive field %q is added beside tile %q, which has the name of a removed tile",
				next.Fields[addedIndex].Name, tile.Name))
		}
	}
	return changes
}

// listEndedDeciders finds the deciding tiles that leave a strip for which another tile may have forwarded claims.
func listEndedDeciders(previous, next *Topology) (changes []string) {
	if !HasExclusiveField(previous.Fields) {
		return nil
	}
	for _, step := range listShrinkingSteps(previous, next) {
		wasShared := len(step.before) > 1 || len(previous.Lineage.Strips[NewStripID(step.name)].FormerMembers) > 0
		if decider := previous.GetStrip(step.name).FindDecider().Name; wasShared && !step.isRemaining(decider) {
			changes = append(changes, fmt.Sprintf("strip %q loses its deciding tile %q", step.name, decider))
		}
	}
	return changes
}

// listEndedJoins finds the memberships that would need FormerMember.StoredID, because both their tile and their strip remain.
func listEndedJoins(previous, next *Topology) (changes []string) {
	for _, step := range listShrinkingSteps(previous, next) {
		if !step.hasRemainingMember() {
			continue
		}
		strip := previous.GetStrip(step.name)
		for _, member := range strip.Members {
			if member.StoredID != strip.ID && !step.isRemaining(member.Name) && next.RoutesByTile[member.Name] != nil {
				changes = append(changes, fmt.Sprintf("tile %q leaves strip %q, which it has joined by an apply", member.Name, step.name))
			}
		}
	}
	return changes
}

// listShrinkingSteps returns the strips of previous that lose a member or are removed, in order of name.
func listShrinkingSteps(previous, next *Topology) []stripStep {
	stepsByName := map[string]stripStep{}
	for _, record := range previous.strips {
		step := newStripStep(previous, next, record.name)
		for tile := range step.before {
			if !step.isRemaining(tile) {
				stepsByName[step.name] = step
			}
		}
	}
	var steps []stripStep
	for _, name := range slices.Sorted(maps.Keys(stepsByName)) {
		steps = append(steps, stepsByName[name])
	}
	return steps
}
