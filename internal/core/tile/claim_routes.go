package tile

// The called tile logs and checks the claim.Route of each sequence that it does not count among its own.
// Below version.ClaimRoutes it logs none, and has only its own receipts to go by. It expires no producer then, because the next
// owner would not know of the refusal. topology.ListVersionRefusals keeps the routes from changing instead.

import (
	"errors"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/claim"
	"github.com/sarnhold-transit/sheafstore/internal/core/producer"
	"github.com/sarnhold-transit/sheafstore/internal/core/replication"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// refusedRoute is the shared route of the IDs that the tile has refused for a temporary cause. No deciding tile recognizes it, so that every
// later owner refuses a duplicate of a claim that its client has sent again under a new ID.
const refusedRoute claim.Route = 0

// RecordFinalizationTime takes the cluster version that the node had before its present topology.
func (h *Host) RecordFinalizationTime(previous version.Cluster) {
	if !previous.Supports(version.ClaimRoutes) && h.Installed.Local.ClusterVersion.Supports(version.ClaimRoutes) {
		h.finalizedAt, h.hasSeenFinalization = h.Clock.Now, previous.Supports(version.Claims)
	}
}

// ComputeUnroutedRetryTime returns for how long a claim that has no route may still be retried. finalizationTime is the wall time of the
// finalization, or the zero value if there was none. Only a process that has started since depends on it, for at most the retention.
func (h *Host) ComputeUnroutedRetryTime(finalizationTime time.Time) time.Duration {
	if !h.Installed.Local.ClusterVersion.Supports(version.ClaimRoutes) {
		return h.ProducerRetention
	}
	age := h.Clock.Now - h.finalizedAt
	if !h.hasSeenFinalization {
		age = max(age, time.UnixMicro(int64(h.Clock.Wall)).Sub(finalizationTime))
	}
	return max(h.ProducerRetention-age, 0)
}

// formatRouteProducer returns "" for a request that has no sequence or changes no key, whose repetition needs no route.
func formatRouteProducer(request *WriteRequest) string {
	write := findRoutedWrite(request)
	if write == nil {
		return ""
	}
	return claim.FormatRouteProducer(request.Producer, write.Strip.Name, write.Field.Name)
}

// findRoutedWrite returns the write whose strip and field name the routes of request, or nil.
func findRoutedWrite(request *WriteRequest) *Write {
	index := slices.IndexFunc(request.Writes, func(write Write) bool { return !write.IsCheck })
	if request.Producer == "" || index < 0 {
		return nil
	}
	return &request.Writes[index]
}

// findSharedRouteExpiry returns the zero value unless an earlier attempt of request may have taken a shared route that the deciding tile
// of strip does not recognize. strip is nil if this tile would count the request among its own.
func (t *ownedTile) findSharedRouteExpiry(request *WriteRequest, strip *topology.LocalStrip, ignoredRoutes ...claim.Route) producer.Expiry {
	write, prefix := findRoutedWrite(request), ""
	if write == nil {
		return producer.Expiry{}
	}
	return t.producers.FindSharedRouteExpiry(request.Producer, t.host.Clock.Now, func(name string) bool {
		if prefix == "" {
			prefix = claim.FormatSharedPrefix(write.Strip.Name, write.Field.Name)
		}
		route, isSameField := claim.ParseSharedName(name, prefix)
		return isSameField && !slices.Contains(ignoredRoutes, route) && (strip == nil || !route.IsRecognizedOn(strip))
	})
}

func newExpiredRouteError(request *WriteRequest, expiry producer.Expiry) *Error {
	refusal := NewRefusal(CodeOutOfRange, "producer %q has expired for this strip and field, because tile %q no longer knows which tile has counted "+
		"its earlier requests; use a new ID with a stamp above %d", request.Producer, request.Tile.Name, expiry.MinIssueTime-1)
	refusal.Expiry, refusal.IsForwardedClaim = expiry.LimitAge(request.Producer), true
	return refusal
}

// logAndRefuseExpiredRoute refuses request once refusedRoute covers its producer in the committed log. The cause of the refusal may
// end at any moment, as a retry window or a shared route does, but refusedRoute outlasts each refusal by the retention.
func (t *ownedTile) logAndRefuseExpiredRoute(request *WriteRequest, strip *topology.LocalStrip, expiry producer.Expiry) {
	write := findRoutedWrite(request)
	name := refusedRoute.FormatSharedName(claim.FormatSharedPrefix(write.Strip.Name, write.Field.Name))
	sequence := t.producers.ChooseSharedSequence(name, request.Producer, t.host.Clock.Now)
	if sequence != 0 {
		if refusal := t.checkRouteCapacity(request, name); refusal != nil {
			request.Done("", refusal)
			return
		}
		t.appendClaimRoute(name, sequence, refusedRoute)
	}
	expiry.MinIssueTime = max(expiry.MinIssueTime, t.findSharedRouteExpiry(request, strip).MinIssueTime)
	if t.pendingRouteCount == 0 {
		t.refuseWriteIfConfirmed(request, newExpiredRouteError(request, expiry))
		return
	}
	t.AfterCommit(finishFunc(func(err error) {
		switch {
		case err != nil:
			request.Done("", NewRefusal(CodeUnavailable, "tile %q has not forwarded the claim, because it could not commit: %v", request.Tile.Name, err))
		case sequence != 0: // That commit has confirmed the owner.
			request.Done("", newExpiredRouteError(request, expiry))
		default:
			t.refuseWriteIfConfirmed(request, newExpiredRouteError(request, expiry))
		}
	}))
}

func newReroutedError(request *WriteRequest) *Error {
	refusal := NewRefusal(CodeOutOfRange, "producer %q: the outcome of sequence %d is no longer known, because another tile may have counted it, "+
		"before a change of its strip, field or deciding tile; read the keys, and continue with a new sequence", request.Producer, request.Sequence)
	refusal.IsForwardedClaim = true
	return refusal
}

// refuseFormerClaim takes a request that this tile would count among its own. It reports whether an earlier attempt was counted as a
// claim elsewhere, and refuses the request then.
func (t *ownedTile) refuseFormerClaim(request *WriteRequest) bool {
	if !t.producers.HasRoutes() {
		return false
	}
	status, _, _ := t.producers.Find(formatRouteProducer(request)).Classify(request.Sequence)
	expiry := t.findSharedRouteExpiry(request, nil)
	switch {
	case status == producer.StatusNew && expiry == producer.Expiry{} || t.hasOwnReceipt(request):
		return false
	case request.Refusal != nil:
		markErrorsAsForwarded(request)
		t.refuseWriteIfConfirmed(request, request.Refusal)
	case status == producer.StatusNew:
		expiry.AgeMs = 0 // The refusal is not logged, and ends once the shared route is forgotten or present again.
		t.refuseWriteIfConfirmed(request, newExpiredRouteError(request, expiry))
	default:
		t.refuseWriteIfConfirmed(request, newReroutedError(request))
	}
	return true
}

func (t *ownedTile) findRemovedLogExpiry(request *WriteRequest) producer.Expiry {
	h := t.host
	clientClock := h.Clock.Wall + uint64(maxClientClockLead.Microseconds())
	return t.producers.FindRemovedLogExpiry(request.Producer, h.Clock.Now, h.finalizedAt, clientClock)
}

// findForgottenExpiry returns the zero value unless the tile may have counted request among its own, and forgotten its producer.
func (t *ownedTile) findForgottenExpiry(request *WriteRequest) producer.Expiry {
	if t.producers.Find(request.Producer) != nil {
		return producer.Expiry{}
	}
	return t.producers.FindForgottenExpiry(request.Producer, t.host.Clock.Now, t.host.finalizedAt)
}

// hasOwnReceipt reports that the request is committed or pending under its producer's own name.
func (t *ownedTile) hasOwnReceipt(request *WriteRequest) bool {
	status, receipt := t.producers.Find(request.Producer).FindNextReceipt(request.Sequence)
	return status != producer.StatusNew && status != producer.StatusDropped && receipt.Sequence == request.Sequence &&
		matchesReceipt(request, receipt, t.host.Installed.Local.Format3Names)
}

// mayReuseName reports that the strip or field of write was added after the first generation.
func mayReuseName(write Write) bool {
	return write.Field.Revision != 0 || write.Strip.ID != topology.NewStripID(write.Strip.Name)
}

// recordClaimRoute takes a claim on strip that is about to be counted under claim.FormatProducer. It appends the route of its sequence
// unless the log has it. It reports false if it has answered the request instead.
func (t *ownedTile) recordClaimRoute(request *WriteRequest, strip *topology.LocalStrip) bool {
	name := formatRouteProducer(request)
	if name == "" {
		return true
	}
	if t.hasOwnReceipt(request) && t.answerRetry(request) {
		return false
	}
	status, logged := t.producers.Find(name).FindNextReceipt(request.Sequence)
	ownStatus, _, _ := t.producers.Find(request.Producer).Classify(request.Sequence)
	// The tile may have dropped the receipt of an ordinary request, or have ruled that request out with a later one.
	lacksRoute := status == producer.StatusNew || logged.Sequence != request.Sequence
	isUncertain := status == producer.StatusDropped || lacksRoute && ownStatus != producer.StatusNew
	if lacksRoute && status != producer.StatusNew && t.findForgottenExpiry(request) != (producer.Expiry{}) {
		isUncertain = true
	}
	logsRoutes := t.host.Installed.Local.ClusterVersion.Supports(version.ClaimRoutes)
	if !logsRoutes && ownStatus == producer.StatusSkipped {
		isUncertain = false // Without routes, that is the status of every claim that an ordinary request has followed.
	}
	isRerouted := status != producer.StatusNew && status != producer.StatusDropped && !claim.Route(logged.Digest).IsRecognizedOn(strip)
	mayBeRerouted := slices.ContainsFunc(request.Writes, mayReuseName) || strip.TakeoverCount > 0 && !producer.HasIssueTime(request.Producer)
	if isRerouted || isUncertain && mayBeRerouted || lacksRoute && t.producers.HasRefusal(request.Producer, request.Sequence) {
		refusal := newReroutedError(request)
		if isRerouted && strip.TakeoverCount > 0 {
			// A client whose attempts were all refused during the departure may send the claim again under a new ID.
			refusal.Expiry = producer.NewUncertainExpiry(request.Producer)
		}
		t.refuseWriteIfConfirmed(request, refusal)
		return false
	}
	if status != producer.StatusNew || !logsRoutes {
		return true // A route also stands for the lower sequences that have none.
	}
	if t.refuseExpiredClaim(request, strip, mayBeRerouted) {
		return false
	}
	route, sequence := claim.ComputeRoute(strip), request.Sequence
	if write := findRoutedWrite(request); t.producers.MustShareRoute(name, request.Producer, t.isFutureProducer(request.Producer)) {
		name = route.FormatSharedName(claim.FormatSharedPrefix(write.Strip.Name, write.Field.Name))
		if sequence = t.producers.ChooseSharedSequence(name, request.Producer, t.host.Clock.Now); sequence == 0 {
			return true
		}
	}
	if refusal := t.checkRouteCapacity(request, name); refusal != nil {
		request.Done("", refusal)
		return false
	}
	t.appendClaimRoute(name, sequence, route)
	return true
}

// refuseExpiredClaim reports whether the producer of request may have taken a route that the tile has lost or shares, and refuses
// the request then.
func (t *ownedTile) refuseExpiredClaim(request *WriteRequest, strip *topology.LocalStrip, mayBeRerouted bool) bool {
	h, hasRoutes := t.host, t.producers.Find(formatRouteProducer(request)) != nil
	var forgotten, removedLog producer.Expiry
	if mayBeRerouted && !hasRoutes && t.producers.Find(request.Producer) == nil {
		removedLog = t.findRemovedLogExpiry(request)
	}
	if mayBeRerouted {
		forgotten = t.findForgottenExpiry(request) // Routes say nothing of the sequences that the tile has counted itself.
	}
	temporary := removedLog.Join(t.findSharedRouteExpiry(request, strip, refusedRoute))
	if temporary == (producer.Expiry{}) && !hasRoutes {
		// Only refusedRoute can remain. No request has committed under it, and its causes have lasted for the retention.
		if temporary = t.findSharedRouteExpiry(request, strip); temporary != (producer.Expiry{}) {
			temporary.AgeMs = uint64(min(h.ProducerRetention, h.Clock.Now-h.finalizedAt).Milliseconds())
		}
	}
	expiry := forgotten.Join(temporary)
	if expiry == (producer.Expiry{}) {
		return false
	}
	// The present shared route may have admitted the request before its producer expired.
	expiry = expiry.Join(t.findSharedRouteExpiry(request, nil, refusedRoute))
	if temporary != (producer.Expiry{}) && producer.HasIssueTime(request.Producer) {
		t.logAndRefuseExpiredRoute(request, strip, expiry)
	} else {
		t.refuseWriteIfConfirmed(request, newExpiredRouteError(request, expiry))
	}
	return true
}

// isFutureProducer reports that the stamp of producerID is over maxClientClockLead ahead of the replicas' clocks.
func (t *ownedTile) isFutureProducer(producerID string) bool {
	isAhead, _ := t.isFarInFuture(producer.GetClockTime(producerID))
	return isAhead
}

func (t *ownedTile) checkRouteCapacity(request *WriteRequest, name string) *Error {
	if refusal := t.checkCapacity(request); refusal != nil {
		return refusal
	}
	// In the retry window of a reused tile name, recordClaimRoute has judged the producer's own ID.
	switch admission, message := t.producers.CheckAdmission(request.Tile.Name, name, t.host.Clock.Now, t.host.Clock.Wall); admission {
	case producer.AdmissionExpiring, producer.AdmissionFull:
		return NewRefusal(admissionCodes[admission], "%s", message)
	default:
		return nil
	}
}

func (t *ownedTile) appendClaimRoute(name string, sequence uint64, route claim.Route) {
	clock, results := t.host.Clock, WriteResults(stored.BeginResults(nil, t.section.ID))
	pending := &producer.Pending{Receipt: stored.Receipt{Sequence: sequence, Digest: uint64(route), Results: results}}
	t.producers.Begin(name, pending, clock.Now, clock.Wall)
	record := stored.Record{Type: stored.RecordReceipts, Time: clock.Wall, Producer: name, Receipts: []stored.Receipt{pending.Receipt}}
	t.pendingRouteCount++
	t.Append(record.Append(nil), finishFunc(func(err error) {
		t.pendingRouteCount--
		t.producers.Finish(pending, err == nil)
	}))
}

// forwardClaim tells the server to forward the claim, once every route in the log has committed. Claims therefore keep their order.
func (t *ownedTile) forwardClaim(request *WriteRequest, strip *topology.LocalStrip) {
	if errors.Is(t.CheckWritable(), replication.ErrNoBackup) {
		// The deciding tile is probably out of reach too, and the server would wait longer for its answer than P5 permits.
		request.Done("", t.checkCapacity(request))
		return
	}
	decider := strip.FindDecider()
	refusal := NewRefusal(CodeUnavailable, "tile %q decides the claims of strip %q", decider.Name, strip.Name)
	if refusal.Decider = decider.Tile; t.pendingRouteCount == 0 {
		request.Done("", refusal)
		return
	}
	t.pendingRouteCount++
	t.AfterCommit(finishFunc(func(err error) {
		if t.pendingRouteCount--; err != nil {
			refusal = NewRefusal(CodeUnavailable, "tile %q has not forwarded the claim, because it could not commit: %v", request.Tile.Name, err)
		}
		request.Done("", refusal)
	}))
}
