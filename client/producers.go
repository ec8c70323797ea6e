package client

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

const (
	// producerWindow is the number of results that a node remembers for a producer. No sequence is
	// issued this far beyond an unfinished one, so a retry always learns its outcome.
	producerWindow = 128
	// producerFillLimit is the part of a window that is open to keys with no request in flight. The
	// rest is left to the keys that are pinned to the producer and cannot go elsewhere.
	producerFillLimit = 80
	// Busy keys are always in flight, so they never leave their producer, whose window then limits the tile to 128
	// requests for each round trip. If they cannot merge, a full window therefore drains, at most once in spreadInterval, and for that long
	// each new pin gets a producer of its own, up to spreadProducerCount.
	spreadInterval      = time.Second
	spreadProducerCount = 16
	// maxProducerCount bounds what a client adds to a tile's producer table, and allows over
	// 5,000 requests in flight.
	maxProducerCount = 64
	// maxProducerIdleTime is half of the time after which a tile forgets a producer. An ID that was idle for longer is
	// replaced, since a retry with a forgotten one could not tell that the first attempt was refused too.
	maxProducerIdleTime = 5 * time.Minute
	// maxRetainedPins is the size beyond which an idle pool frees its pins, since a map never shrinks.
	maxRetainedPins = 256
)

// producer issues the sequences of one producer ID on one tile.
type producer struct {
	// id is replaced only while the pool has no pins.
	id string
	// isRetired reports that a tile refuses id for good; see retireProducer.
	isRetired bool
	// isDraining holds back its keys until the window is empty.
	isDraining bool
	// idleSince is when the window last became empty.
	idleSince time.Time
	// The window is the sequences from oldestSequence, which is unfinished, up to nextSequence.
	oldestSequence, nextSequence uint64
	// unfinished holds the requests of the window at their sequence modulo its length, and nil for each finished one.
	unfinished [producerWindow]*writeRequest
	// fencedSequence is the highest sequence at or below which the tile applies no further attempt.
	fencedSequence uint64
	// fence is the latest request without writes; see assignFence.
	fence *writeRequest
}

func (p *producer) getWindowLength() uint64 { return p.nextSequence - p.oldestSequence }

// keyPin ties a key to a producer while requests that write it hold sequences.
type keyPin struct {
	producer *producer
	// latest is the last request without a precondition that took a sequence for the key, or nil. A failed
	// precondition is common, and must not make the requests behind it wait for a retry.
	latest *writeRequest
	// requestCount is 0 if the pin remains only for a request that ended with an unknown outcome.
	requestCount int
	// unknownSequence is the highest sequence that ended with an unknown outcome and that no later
	// commit of the key has followed, or 0.
	unknownSequence uint64
	// committedCallIndex is that of the latest request that wrote the key, and unknownCallIndex that of the latest that
	// ended with an unknown outcome.
	committedCallIndex, unknownCallIndex uint64
}

// hasOpenAttempt reports whether the tile may still apply an abandoned attempt that writes the key.
func (p keyPin) hasOpenAttempt() bool {
	return p.producer != nil && p.unknownSequence > p.producer.fencedSequence
}

// producerPool assigns producers and sequences to the requests of one tile.
//
// A node applies the requests of one producer in sequence order or not at all, so a key's writes stay
// ordered as long as they share a producer. Each request also names its predecessors, the unfinished
// requests for its keys, so that it cannot commit in place of one that must be retried.
//
// An abandoned attempt may still reach the node, until a higher sequence of its producer commits at the same tile. Its keys do not
// leave that producer before then.
//
// The pool pins a key only while it is in flight, and gives a new pin to the producer with the fewest requests.
// A quiet tile therefore has one producer, and a request with many keys needs no particular one; hashing
// keys to a fixed set would give neither.
type producerPool struct {
	idPrefix string
	// minIssueTime exceeds the tile's watermark as far as it is known, and the issue time of every earlier ID.
	minIssueTime uint64
	producers    []*producer
	pins         map[uint64]keyPin
	// peakPinCount is the largest size that pins has had.
	peakPinCount int
	// spreadAt is when a window last began to drain.
	spreadAt time.Time
	// hasOmittedPredecessors is set once a request has been sent without its predecessors.
	hasOmittedPredecessors bool
	// hasSharedClaims is set once a request is known to be a claim that shares these producers with other requests.
	hasSharedClaims bool
}

func (p *producerPool) isSpreading() bool {
	return !p.spreadAt.IsZero() && time.Since(p.spreadAt) < spreadInterval
}

// assignSequence takes the result of chooseProducer.
func (p *producerPool) assignSequence(request *writeRequest, producer *producer) {
	// A pin may stand for an abandoned attempt, which only a later commit with the same ID rules out.
	if producer.getWindowLength() == 0 && len(p.pins) == 0 && time.Since(producer.idleSince) > maxProducerIdleTime {
		p.issueID(producer)
	}
	producer.issueSequence(request)
	producer.isDraining, p.hasSharedClaims = false, p.hasSharedClaims || request.isSharedClaim
	request.predecessors = request.inlinePredecessor[:0]
	for _, hash := range request.keyHashes {
		pin := p.pins[hash]
		if pin.producer != producer {
			pin.producer, pin.unknownSequence = producer, 0
		}
		if pin.latest != nil && pin.latest != request && pin.latest.producer != nil && !slices.Contains(request.predecessors, pin.latest) {
			request.predecessors = append(request.predecessors, pin.latest)
		}
		if !request.hasPrecondition {
			pin.latest = request
		}
		pin.requestCount++
		p.pins[hash] = pin
	}
	p.peakPinCount = max(p.peakPinCount, len(p.pins))
}

func (p *producer) issueSequence(request *writeRequest) {
	request.producer, request.sequence, request.hasExpiredID = p, p.nextSequence, false
	p.unfinished[request.sequence%producerWindow] = request
	p.nextSequence++
}

// listUnfencedProducers returns the producers that need a commit before all keys of request can share one producer.
func (p *producerPool) listUnfencedProducers(request *writeRequest) (unfenced []*producer) {
	var required *producer
	for _, hash := range request.keyHashes {
		if pin := p.pins[hash]; pin.requestCount > 0 {
			required = pin.producer
		} else if pin.hasOpenAttempt() && !slices.Contains(unfenced, pin.producer) {
			unfenced = append(unfenced, pin.producer)
		}
	}
	if required == nil && len(unfenced) > 0 {
		return unfenced[1:]
	}
	return slices.DeleteFunc(unfenced, func(other *producer) bool { return other == required })
}

// assignFence gives a sequence to fence, a request without writes whose commit makes the tile refuse the producer's
// abandoned attempts. It reports false if an earlier fence is unfinished or the window is full.
func (p *producer) assignFence(fence *writeRequest) bool {
	if p.fence != nil && p.fence.producer != nil || p.getWindowLength() == producerWindow {
		return false
	}
	p.fence = fence
	p.issueSequence(fence)
	return true
}

// findRequiredProducer returns the producer to which a key of request is pinned, or nil. isConflict reports several.
func (p *producerPool) findRequiredProducer(request *writeRequest) (required *producer, isConflict bool) {
	// fencedSequence says nothing of a claim's deciding tile, and the client may not know that the request is a claim.
	if required, isConflict = p.findPinnedProducer(request, true); !isConflict || request.isSharedClaim {
		return required, isConflict
	}
	if required, isConflict = p.findPinnedProducer(request, false); !isConflict && request.mayBeSharedClaim() {
		request.isSharedClaim = true
		return nil, true
	}
	return required, isConflict
}

func (p *producerPool) findPinnedProducer(request *writeRequest, includesFenced bool) (required *producer, isConflict bool) {
	for _, hash := range request.keyHashes {
		switch pin := p.pins[hash]; {
		case pin.requestCount == 0 && !pin.hasOpenAttempt() && (pin.unknownSequence == 0 || !includesFenced):
		case required == nil:
			required = pin.producer
		case required != pin.producer:
			return nil, true
		}
	}
	return required, false
}

func (p *producerPool) permitsProducer(request *writeRequest, producer *producer) bool {
	required, isConflict := p.findRequiredProducer(request)
	return !isConflict && (required == nil || required == producer)
}

// chooseProducer returns nil if the request must wait for earlier ones to finish.
func (p *producerPool) chooseProducer(request *writeRequest) *producer {
	required, isConflict := p.findRequiredProducer(request)
	if isConflict {
		return nil
	}
	isAlone := request.mergeClass == mergeNever
	if required != nil {
		length := required.getWindowLength()
		if isAlone && length == producerWindow && len(request.keyHashes) == 1 && !p.isSpreading() &&
			p.pins[request.keyHashes[0]].requestCount < producerFillLimit {
			required.isDraining, p.spreadAt = true, time.Now()
		}
		if required.isDraining = required.isDraining && length > 0 && p.isSpreading(); required.isDraining || length == producerWindow {
			return nil
		}
		return required
	}
	// Only the requests of one producer can merge, so those that may are not spread.
	for index := 0; !isAlone && index < len(p.producers); index++ {
		if producer := p.producers[index]; producer.getWindowLength() < producerWindow-1 && !producer.isDraining {
			return producer
		}
	}
	if len(p.producers) > 0 {
		emptiest := slices.MinFunc(p.producers, func(a, b *producer) int { return cmp.Compare(a.getWindowLength(), b.getWindowLength()) })
		length := emptiest.getWindowLength()
		if length == 0 || length < producerFillLimit && (len(p.producers) >= spreadProducerCount || !p.isSpreading()) {
			return emptiest
		}
	}
	if len(p.producers) == maxProducerCount {
		return nil
	}
	created := &producer{oldestSequence: 1, nextSequence: 1}
	p.issueID(created)
	p.producers = append(p.producers, created)
	return created
}

// issueID gives producer a new ID. The issue times of a pool rise, which makes its IDs distinct.
func (p *producerPool) issueID(producer *producer) {
	now := time.Now()
	issueTime := max(uint64(max(now.UnixMilli(), 1)), p.minIssueTime)
	producer.id, producer.idleSince, p.minIssueTime = fmt.Sprintf("@%d:%s", issueTime, p.idPrefix), now, issueTime+1
}

// recordExpiry reports whether err says that the tile has forgotten the request's producer.
func (p *producerPool) recordExpiry(request *writeRequest, err error) bool {
	refusal, isExpiry := parseExpiry(err)
	hasStampOfDecidingTile := p.hasSharedClaims && isInvalidStampRefusal(err)
	if !isExpiry && !hasStampOfDecidingTile {
		return false
	}
	if isForwardedClaim(err) || hasStampOfDecidingTile {
		// The refusing tile may have a lower range of issue times, so another prefix keeps the IDs distinct.
		p.idPrefix, p.minIssueTime = drawProducerPrefix(), 0
	}
	expired := request.producer
	p.minIssueTime = max(p.minIssueTime, refusal.minIssueTime)
	if !request.isCountedElsewhere && (request.claimStrip == "" || request.isClaimFence()) {
		expired.fencedSequence = expired.nextSequence - 1
	}
	p.applyClaimFence(request)
	p.retireProducer(request)
	return true
}

// retireProducer follows the expiry of the producer of request, which rules out only the abandoned attempts for that request's keys.
// Any other may be a claim, which another tile counts. The producer therefore keeps its ID for the keys that are pinned to it, and gets no others.
func (p *producerPool) retireProducer(request *writeRequest) {
	retired := request.producer
	retired.isRetired, request.hasExpiredID = true, true
	p.producers = slices.DeleteFunc(p.producers, func(other *producer) bool { return other == retired })
	for _, hash := range request.keyHashes {
		// An expiry with the mark of a claim may concern only the request's first field; see fenceRetiredProducer.
		if pin := p.pins[hash]; !request.mayBeOverwrittenAfterExpiry(pin) {
			pin.unknownSequence = 0
			p.pins[hash] = pin
		}
	}
}

// applyClaimFence follows the commit or the expiry of request. If that is a fence at a deciding tile, the keys of its fencedRequest have
// no earlier attempt left. fencedSequence cannot say so for a shared claim.
func (p *producerPool) applyClaimFence(request *writeRequest) {
	if !request.isClaimFence() {
		return
	}
	for _, hash := range request.fencedRequest.keyHashes {
		// A pin without requests stays, since only releaseSequence removes one.
		pin := p.pins[hash]
		needsCalledTile := request.fencedRequest.claimStrip == "" && pin.hasOpenAttempt()
		if pin.producer == request.producer && pin.requestCount > 0 && pin.unknownSequence < request.sequence && !needsCalledTile {
			pin.unknownSequence = 0
			p.pins[hash] = pin
		}
	}
}

// releaseSequence frees the request's sequence and keys, if it has one.
func (p *producerPool) releaseSequence(request *writeRequest, isCommitted bool) {
	producer := request.producer
	if producer == nil {
		return
	}
	if isCommitted {
		p.applyClaimFence(request)
	} else {
		p.transferPredecessors(request)
	}
	request.producer, request.predecessors, request.inlinePredecessor[0] = nil, nil, nil
	if isCommitted && !request.isCountedElsewhere {
		producer.fencedSequence = max(producer.fencedSequence, request.sequence)
	}
	producer.unfinished[request.sequence%producerWindow] = nil
	for producer.getWindowLength() > 0 && producer.unfinished[producer.oldestSequence%producerWindow] == nil {
		producer.oldestSequence++
	}
	if producer.getWindowLength() == 0 {
		producer.idleSince = time.Now()
	}
	// An attempt of unknown outcome may still reach the node. Its keys stay on this producer, whose next
	// commit makes the node refuse it.
	isUnknown := !isCommitted && request.mayHaveCommitted
	for _, hash := range request.keyHashes {
		pin := p.pins[hash]
		pin.requestCount--
		if isUnknown && !request.hasExpiredID {
			pin.unknownSequence = max(pin.unknownSequence, request.sequence)
		} else if isCommitted && request.sequence > pin.unknownSequence {
			pin.unknownSequence = 0
		}
		if pin.requestCount == 0 && pin.unknownSequence == 0 {
			delete(p.pins, hash)
			continue
		}
		if isCommitted {
			pin.committedCallIndex = max(pin.committedCallIndex, request.callIndex)
		} else if isUnknown {
			pin.unknownCallIndex = max(pin.unknownCallIndex, request.callIndex)
		}
		p.pins[hash] = pin
	}
	if len(p.pins) == 0 && p.peakPinCount > maxRetainedPins {
		p.pins, p.peakPinCount = map[uint64]keyPin{}, 0
	}
}

// transferPredecessors makes the requests that follow failed, now or later, follow its unfinished predecessors. They
// stop naming failed, and could otherwise commit ahead of one that must be retried.
func (p *producerPool) transferPredecessors(failed *writeRequest) {
	inherited := slices.SortedFunc(failed.listUnfinishedPredecessors, func(a, b *writeRequest) int { return cmp.Compare(b.sequence, a.sequence) })
	if len(inherited) == 0 {
		return
	}
	for _, predecessor := range inherited {
		for _, hash := range predecessor.keyHashes {
			if pin := p.pins[hash]; pin.latest == failed {
				pin.latest = predecessor
				p.pins[hash] = pin
			}
		}
	}
	isReplaced := func(request *writeRequest) bool { return request == failed || slices.Contains(inherited, request) }
	for _, successor := range &failed.producer.unfinished {
		if successor != nil && slices.Contains(successor.predecessors, failed) {
			successor.predecessors = append(slices.DeleteFunc(successor.predecessors, isReplaced), inherited...)
		}
	}
}

// listUnfinishedPredecessors yields the requests that must take effect before r does. Every earlier attempt of r
// with its current sequence has named them too, or a request that has named them.
func (r *writeRequest) listUnfinishedPredecessors(yield func(*writeRequest) bool) {
	for _, predecessor := range r.predecessors {
		if predecessor.producer != nil && !yield(predecessor) {
			return
		}
	}
}

// isOvertaken reports whether a later request has, or may have, written a key of request, which had no effect. A
// later one that has request among its direct or indirect predecessors had no effect either.
func (p *producerPool) isOvertaken(request *writeRequest) bool {
	isPredecessor := !request.hasPrecondition && !p.hasOmittedPredecessors
	for _, hash := range request.keyHashes {
		if pin := p.pins[hash]; pin.committedCallIndex > request.callIndex || pin.unknownCallIndex > request.callIndex && !isPredecessor {
			return true
		}
	}
	return false
}
