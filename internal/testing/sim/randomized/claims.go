package randomized

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

// findExclusiveField returns "" if the latest layout has none.
func (r *run) findExclusiveField() string {
	if index := slices.IndexFunc(r.layout.fields, func(field topology.FieldSpec) bool { return field.Exclusive != nil }); index >= 0 {
		return r.layout.fields[index].Name
	}
	return ""
}

// drawOrdinaryKey returns a key that tile writes by itself.
func (r *run) drawOrdinaryKey(tile *topology.LocalTile) promise.Key {
	key := r.drawKey(tile)
	if key.Field == r.findExclusiveField() {
		key.Field = positionField
	}
	return key
}

// drawClaim gives some requests a check. It turns one with an exclusive field into a claim, on a precondition that tile shows,
// and forwards it as the API server does, by the tile's own definition. Some go to a tile that must refuse them.
func (r *run) drawClaim(tile *topology.LocalTile, request *promise.Request) {
	if !r.hasFieldProperties() {
		return
	}
	if r.random.IntN(6) == 0 {
		request.Checks = []*promise.Write{{Key: r.drawKey(tile)}}
	}
	field := r.findExclusiveField()
	if index := slices.IndexFunc(request.Writes, func(write *promise.Write) bool { return write.Field == field }); index >= 0 {
		strip := tile.StripsByName[request.Writes[index].Strip]
		request.Writes = slices.DeleteFunc(request.Writes, func(write *promise.Write) bool { return write.Field != field || write.Strip != strip.Name })
		for _, check := range request.Checks {
			check.Strip = strip.Name
		}
		if r.random.IntN(4) != 0 {
			r.setPrecondition(tile, request.Writes[0])
		}
		if r.random.IntN(8) == 0 {
			request.Source = pick(r.random, "", strip.FindDecider().Name)
		} else if decider := strip.FindDecider().Name; decider != tile.Name && r.hasTile(decider) {
			request.Tile, request.Source = decider, tile.Name
		}
	}
	for _, check := range request.Checks {
		r.setPrecondition(tile, check)
	}
}

func (r *run) isClaim(request *promise.Request) bool {
	return request.Writes[0].Field == r.findExclusiveField()
}

// isMisrouted reports that a claim went to a tile that does not decide it. The API server would send the retry elsewhere.
func isMisrouted(attempt *promise.Attempt) bool {
	return attempt.Err != nil && (attempt.Err.Decider != 0 || strings.Contains(attempt.Err.Message, "does not decide the claims"))
}

func (r *run) hasTile(name string) bool {
	return slices.ContainsFunc(slices.Concat(r.tiles, r.previousTiles), func(tile *topology.LocalTile) bool { return tile.Name == name })
}

// checkClaimsAreGranted requires of a recovered cluster that every strip grants a claim after a reset.
func (r *run) checkClaimsAreGranted() {
	field := r.findExclusiveField()
	if field == "" || r.cluster.Err() != nil {
		return
	}
	r.cluster.Control(controller.Command{ResetClaimsAfter: r.cluster.State.Revision})
	for _, tile := range r.tiles {
		for _, strip := range tile.Strips {
			if strip.FindDecider().Name != tile.Name {
				continue
			}
			r.waitUntilNone("claims: expected a grant", func() string {
				write := &promise.Write{Key: promise.Key{Strip: strip.Name, Field: field, Name: "final"}}
				r.setPrecondition(tile, write)
				attempt := r.checker.SubmitWrite(&promise.Request{Tile: tile.Name, Writes: []*promise.Write{write}}, nil)
				r.cluster.RunUntil(progressTimeout, func() bool { return attempt.Outcome != promise.OutcomePending })
				if attempt.Outcome == promise.OutcomeAcknowledged {
					return ""
				}
				r.cluster.RunFor(100 * time.Millisecond)
				return fmt.Sprintf("%v is %v: %v", write, attempt.Outcome, attempt.Err)
			})
		}
	}
}
