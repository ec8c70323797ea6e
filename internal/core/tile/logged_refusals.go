package tile

// A client may send a request again under a new ID once the tile's floor has expired the first. The floor does not apply to a forwarded
// claim, which a duplicate becomes if an apply makes its field exclusive or gives its strip another deciding tile. The tile therefore
// logs the refused sequence before it answers, and recordClaimRoute forwards no sequence up to it. Later sequences are not affected.

import (
	"github.com/sarnhold-transit/sheafstore/internal/core/producer"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
)

// needsLoggedRefusal reports that refusal is the floor's expiry of a request that the tile counts among its own.
func (t *ownedTile) needsLoggedRefusal(request *WriteRequest, refusal *Error) bool {
	return refusal.Expiry != (producer.Expiry{}) && request.Source == "" && t.producers.IsBelowFloor(request.Producer) &&
		t.host.Installed.Local.ClusterVersion.Supports(version.ClaimRoutes)
}

// logAndRefuseSequence answers request with refusal once the committed log covers its sequence.
func (t *ownedTile) logAndRefuseSequence(request *WriteRequest, refusal *Error) {
	name, clock := producer.RefusalPrefix+request.Producer, t.host.Clock
	switch admission, message := t.producers.CheckAdmission(request.Tile.Name, name, clock.Now, clock.Wall); {
	case admission == producer.AdmissionFull:
		refusal.Expiry.AgeMs = 0 // That permits no new ID for a request of which a proxy may hold a duplicate.
		request.Done("", refusal)
		return
	case admission == producer.AdmissionExpiring:
		request.Done("", NewRefusal(CodeUnavailable, "%s", message))
		return
	case !t.producers.HasRefusal(request.Producer, request.Sequence):
		t.appendClaimRoute(name, request.Sequence, refusedRoute)
	case t.pendingRouteCount == 0:
		request.Done("", refusal)
		return
	}
	t.AfterCommit(finishFunc(func(err error) {
		if err != nil {
			refusal = NewRefusal(CodeUnavailable, "tile %q could not commit the expiry of producer %q: %v", request.Tile.Name, request.Producer, err)
		}
		request.Done("", refusal)
	}))
}
