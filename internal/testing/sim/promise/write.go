package promise

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// Write is one write of a Request. The checker chooses its value.
type Write struct {
	Key
	IsDelete bool
	// TextSize is the length of the value if the field holds text.
	TextSize        int
	HasPrecondition bool
	Precondition    []cell.Version
	ObservedAtMs    uint64

	// Version is set once a response or a read has shown it. Supersedes is set by the acknowledgement.
	Version    cell.Version
	Supersedes []cell.Version

	request *Request
	history *keyHistory
	serial  int
	origin  cell.TileID
	kind    cell.Kind
	value   cell.Value
	// returnedBefore is what the tile had returned for the key when the write was first submitted.
	returnedBefore []cell.Version
	// syncedOn lists the nodes that have had the value in a log on disk, and keptOn those of them that
	// were not wiped afterwards.
	syncedOn, keptOn []*sim.Node
	// streamedTimestamp is set once a Consumer has received the write.
	streamedTimestamp uint64
}

func (w *Write) String() string {
	verb := "write"
	if w.IsDelete {
		verb = "delete"
	}
	return fmt.Sprintf("w%d (%s of %s at %s)", w.serial, verb, w.Key, w.request.Tile)
}

func (w *Write) setVersion(version cell.Version) {
	if w.Version != version {
		w.Version, w.history.writesByVersion[version] = version, append(w.history.writesByVersion[version], w)
	}
}

// Request is an atomic group of writes. One with a Producer may be submitted several times.
type Request struct {
	Tile   string
	Writes []*Write
	// Checks are preconditions on keys that the request leaves unchanged.
	Checks   []*Write
	Producer string
	Sequence uint64
	// Source, unless "", names the tile that has forwarded a claim to Tile.
	Source string
	// Node receives the next attempt. If it is nil, the tile's latest owner does.
	Node *sim.Node

	tileID cell.TileID
	tile   *tileHistory
	// position is the session of the first acknowledgement.
	position uint64
	attempts []*Attempt
	// acknowledgedAt is the time of the first acknowledgement, or 0.
	acknowledgedAt time.Duration
	// isObserved means that a tile has shown one of the writes.
	isObserved bool
	// isRuledOut means that a retry was told that the request did not commit.
	isRuledOut bool
	// isSeparated marks a claim whose sequence counts apart from the other requests of its producer.
	isSeparated bool
	// hasToken reports that every attempt names a token.
	hasToken bool
	commitBounds
}

func (r *Request) String() string {
	if len(r.Writes) == 1 {
		return r.Writes[0].String()
	}
	return fmt.Sprintf("%v and %d more", r.Writes[0], len(r.Writes)-1)
}

// IsAcknowledged reports whether any attempt succeeded.
func (r *Request) IsAcknowledged() bool { return r.acknowledgedAt > 0 }

// Outcome is what a client learned from one attempt.
type Outcome uint8

// The outcomes.
const (
	OutcomePending Outcome = iota
	OutcomeAcknowledged
	// OutcomeRefused includes a node that is not running.
	OutcomeRefused
	// OutcomeAborted is a failure by commit timeout.
	OutcomeAborted
	OutcomeUnknown
)

func (o Outcome) String() string {
	return [...]string{"pending", "acknowledged", "refused", "aborted", "unknown"}[o]
}

// Attempt is one submission of a Request.
type Attempt struct {
	Outcome Outcome
	// Err is the node's error, if it returned one.
	Err *node.Error

	owner      *sim.Node
	start, end time.Duration
	// diskLossCount and owner epoch are the owner's at the start.
	diskLossCount int
	ownerEpoch    uint64
}

// SubmitWrite makes one attempt of request. done, unless nil, runs when the attempt has an outcome.
func (c *Checker) SubmitWrite(request *Request, done func(*Attempt)) *Attempt {
	if len(request.attempts) == 0 {
		c.registerWrites(request)
	}
	owner, tile := c.getTile(request.Node, request.Tile)
	attempt := &Attempt{owner: owner, start: c.cluster.Now(), diskLossCount: owner.DiskLossCount, ownerEpoch: owner.GetOwnerEpoch(request.Tile)}
	c.countDeposedCall(owner, request.Tile)
	request.attempts = append(request.attempts, attempt)
	finish := func(outcome Outcome) {
		attempt.Outcome, attempt.end = outcome, c.cluster.Now()
		c.countOutcome(outcome)
		c.cluster.Tracef("client", "%v is %v: error %v", request, outcome, attempt.Err)
		c.checkFailedRequest(request)
		if done != nil {
			done(attempt)
		}
	}
	submitted := c.resolveRequest(request, owner.Local, tile)
	if submitted == nil {
		c.cluster.Schedule(0, func() { finish(OutcomeRefused) })
		return attempt
	}
	if strip := submitted.FindClaimStrip(); strip != nil && (request.Source != "" || strip.TakeoverCount > 0) {
		request.isSeparated = true
	}
	c.cluster.Tracef("client", "submits %v to %s, producer %q, sequence %d", request, owner, request.Producer, request.Sequence)
	complete := c.openCall(owner, "a write", func() { finish(OutcomeUnknown) })
	submitted.Done = func(results node.WriteResults, err error) {
		outcome := c.classifyResult(attempt, err)
		if attempt.Err != nil && attempt.Err.Code == node.CodeFailedPrecondition {
			c.checkNotDeposed(tile, owner.GetOwnerEpoch(tile.Name), attempt.start, "a failed precondition")
			c.checkFailedPreconditionHasCause(request, attempt)
		}
		complete(func() {
			switch {
			case err == nil:
				request.position = cmp.Or(request.position, submitted.Position)
				c.recordAcknowledgement(request, results)
			case attempt.Err == nil:
			case attempt.Err.Code == node.CodeAborted && request.Producer != "":
				request.isRuledOut = true
			case attempt.Err.Code == node.CodeAlreadyExists:
				c.checkSequenceIsReused(request)
			}
			finish(outcome)
		})
	}
	c.watchDeadlines(request, attempt)
	owner.Submit(func(machine *node.Node) { machine.Write(submitted) })
	return attempt
}

// checkSequenceIsReused requires that another request with the same sequence may have committed.
func (c *Checker) checkSequenceIsReused(request *Request) {
	request.isRuledOut = true
	if !slices.ContainsFunc(c.writes, func(write *Write) bool {
		other := write.request
		return other != request && other.Tile == request.Tile && other.Producer == request.Producer && other.Sequence == request.Sequence &&
			(other.mayTakeEffect() || other.mayHaveRefusalReceipt())
	}) {
		c.cluster.Failf("P2: %v is refused for reusing sequence %d, but no other request can have committed with it", request, request.Sequence)
	}
}

func (c *Checker) registerWrites(request *Request) {
	c.bindRequest(request)
	c.recordSubmission(request)
	request.hasToken = c.namesTokens
	request.tile = c.getTileHistory(request.tileID)
	for _, check := range request.Checks {
		check.request, check.history, check.HasPrecondition = request, c.getKey(check.Key), true
	}
	for _, write := range request.Writes {
		write.request, write.history, write.serial = request, c.getKey(write.Key), len(c.writes)
		write.value, write.returnedBefore = cell.Deleted, c.listReturnedVersions(write.history, request.Tile)
		if c.isReading(write) {
			write.returnedBefore = slices.DeleteFunc(write.returnedBefore, func(other cell.Version) bool { return !c.isOwnVersion(write, other) })
		}
		if !write.IsDelete {
			write.value = makeValue(write.kind, write.serial, write.TextSize)
		}
		c.writes, write.history.writes = append(c.writes, write), append(write.history.writes, write)
	}
}

// resolveRequest returns nil if the API server would refuse the request without calling the node, or
// if its names mean something else at that node.
func (c *Checker) resolveRequest(request *Request, local *topology.Local, tile *topology.LocalTile) *node.WriteRequest {
	if tile == nil || tile.ID != request.tileID {
		return nil
	}
	resolved := &node.WriteRequest{Tile: tile, Producer: request.Producer, Sequence: request.Sequence, Source: request.Source}
	resolved.Token = c.getToken(request)
	for index, write := range slices.Concat(request.Writes, request.Checks) {
		key := write.resolve(local, tile)
		if key.Strip == nil || key.Field == nil || c.makeKey(key) != write.Key || key.Strip.GetMember().Origin != write.origin {
			return nil
		}
		// A client names the origins of its precondition.
		precondition := slices.Clone(write.Precondition)
		for index, version := range precondition {
			if member := key.Strip.FindOrigin(version.Origin); member != nil {
				precondition[index].Origin = topology.NewTileID(member.Name)
			}
		}
		resolved.Writes = append(resolved.Writes, node.Write{
			Key: key, Value: write.value, ObservedAtMs: write.ObservedAtMs, HasPrecondition: write.HasPrecondition, Precondition: precondition,
			IsCheck: index >= len(request.Writes),
		})
	}
	return resolved
}

func (c *Checker) classifyResult(attempt *Attempt, err error) Outcome {
	switch {
	case err == nil:
		return OutcomeAcknowledged
	case !errors.As(err, &attempt.Err):
		c.cluster.Failf("%s failed a write with %T, expected *node.Error: %v", attempt.owner, err, err)
	case attempt.Err.IsRefused:
		return OutcomeRefused
	case isCommitTimeout(attempt.Err):
		return OutcomeAborted
	}
	return OutcomeUnknown
}

func (c *Checker) countOutcome(outcome Outcome) {
	*[...]*int{&c.AcknowledgedCount, &c.RefusedCount, &c.AbortedCount, &c.UnknownCount}[outcome-OutcomeAcknowledged]++
}

func (c *Checker) recordAcknowledgement(request *Request, results node.WriteResults) {
	isDuplicate, count := request.IsAcknowledged(), 0
	for version, supersedes := range results.All() {
		if count++; count > len(request.Writes) {
			if version.Timestamp != 0 {
				c.cluster.Failf("checks: %v has version %s for a check, expected none", request, c.formatVersion(version))
			}
			continue
		}
		write := request.Writes[count-1]
		if version.Origin == request.tileID {
			version.Origin = write.origin
		}
		c.checkResult(write, version, supersedes)
		c.checkSupersedesOnlyOwn(write, supersedes)
		c.checkObservationOrder(write, supersedes)
		c.checkAboveRestoredCutoff(write, version)
		write.setVersion(version)
		write.Supersedes = slices.Clone(supersedes)
		if !isDuplicate {
			write.history.acknowledged = append(write.history.acknowledged, write)
		}
		if c.cluster.IsTracing() {
			c.cluster.Tracef("client", "w%d has version %s and supersedes %d", write.serial, c.formatVersion(version), len(supersedes))
		}
	}
	if expected := len(request.Writes) + len(request.Checks); count != expected {
		c.cluster.Failf("%v has %d results, expected %d", request, count, expected)
	}
	if isDuplicate {
		c.DuplicateCount++
		return
	}
	request.acknowledgedAt = c.cluster.Now()
	c.checkClaims(request)
	c.recordCommit(request)
	c.checkSynced(request)
	c.checkNotReplaced(request)
}
