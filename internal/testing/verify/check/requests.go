package check

import (
	"cmp"
	"hash/maphash"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
)

// commitTimeoutText identifies a write that failed by commit timeout, which has no error code of its own. If
// the node's message changes, such a write counts as one with an unknown outcome, and Report.CommitTimeouts is 0.
const commitTimeoutText = "not durable on two machines within 1s"

// request is all the attempts of one write request: those with the same producer, sequence and writes, or a
// single attempt without a producer.
type request struct {
	tile     *model.Tile
	sequence uint64
	// writesHash tells apart the requests that share a producer and a sequence.
	writesHash uint64
	// start is when the first attempt that was not refused began, or forever.
	start          time.Duration
	lastAttemptEnd time.Duration
	// acknowledgedAt is when the first successful attempt ended, or forever.
	acknowledgedAt time.Duration
	// writes is set once the request is acknowledged.
	writes []*write
	// proposals describes the writes until the request is acknowledged.
	proposals []*proposal
	// hasLostResponse means that an attempt ended in neither success, refusal nor commit timeout.
	hasLostResponse bool
	// silentNodes lists the nodes that kept an attempt's connection open until its deadline. They may have been killed later.
	silentNodes []string
	// rejectedBy is the first attempt that was refused as aborted or already_exists, which is final.
	rejectedBy *history.Record
	// sequenceRefusals lists the attempts that were refused as aborted, already_exists or out_of_range.
	sequenceRefusals []*history.Record
}

// proposal is one write of a request that was never acknowledged.
type proposal struct {
	request *request
	key     *key
	value   value
	// observed is the version under which the write was seen.
	observed *write
}

type producerName struct{ tile, producer string }

// attemptID identifies a record across the two passes.
type attemptID struct{ start, end time.Duration }

func identifyAttempt(record *history.Record) attemptID {
	return attemptID{record.Start, record.End}
}

type requestIndex struct {
	all []*request
	// byProducer holds several requests for a sequence that the producer reused.
	byProducer map[producerName]map[uint64][]*request
	// byAcknowledgement finds a request by its first successful attempt.
	byAcknowledgement map[attemptID]*request
}

func newRequestIndex() requestIndex {
	return requestIndex{byProducer: map[producerName]map[uint64][]*request{}, byAcknowledgement: map[attemptID]*request{}}
}

func (r *request) isAcknowledged() bool { return r.acknowledgedAt != forever }

func (c *checker) indexWrite(record *history.Record) {
	message := record.Request.(*sheafv1.WriteRequest)
	request := c.findRequest(message)
	if request == nil {
		return
	}
	failure := record.Failure
	// An invalid request can have no effect, even if its refusal never arrived.
	if failure == nil || !failure.Refused && c.findExpectedCode(message) == 0 {
		request.start, request.lastAttemptEnd = min(request.start, record.Start), record.End
	}
	switch {
	case failure == nil:
		c.indexAcknowledgement(record, request)
		if !record.IsLibraryCall() {
			c.environment.tiles[request.tile].addWriteLatency(record.Start, record.End)
		}
		c.environment.addCommit(record, message)
		if session := record.Response.(*sheafv1.WriteResponse).GetSession(); session != "" && request.isAcknowledged() {
			c.requestsBySession[tileSession{request.tile, session}] = request
		}
	case !failure.Refused:
		if failure.FromNode && !record.IsLibraryCall() && strings.Contains(failure.Message, commitTimeoutText) {
			c.report.CommitTimeouts++
		} else {
			request.hasLostResponse = true
		}
		if failure.Code == connect.CodeDeadlineExceeded && !failure.FromNode {
			request.silentNodes = append(request.silentNodes, record.Node)
		}
	case failure.Code == connect.CodeAborted || failure.Code == connect.CodeAlreadyExists:
		request.rejectedBy = cmp.Or(request.rejectedBy, record)
		fallthrough
	case failure.Code == connect.CodeOutOfRange:
		request.sequenceRefusals = append(request.sequenceRefusals, record)
	}
}

// findRequest returns the request that message is an attempt of, or nil if its tile does not exist.
func (c *checker) findRequest(message *sheafv1.WriteRequest) *request {
	tile := c.model.Tiles[message.GetTile()]
	if tile == nil {
		return nil
	}
	producer := producerName{tile.Name, message.GetProducerId()}
	writesHash := hashWrites(message)
	for _, known := range c.requests.byProducer[producer][message.GetSequence()] {
		if known.writesHash == writesHash {
			return known
		}
	}
	created := &request{tile: tile, sequence: message.GetSequence(), writesHash: writesHash, start: forever, acknowledgedAt: forever}
	for _, proposed := range message.GetWrites() {
		if key := c.findKey(tile, proposed.GetStrip(), proposed.GetField(), proposed.GetKey()); key != nil {
			created.proposals = append(created.proposals,
				&proposal{request: created, key: key, value: key.toRootValue(tile, proposed.GetValue())})
		}
	}
	c.requests.all = append(c.requests.all, created)
	if producer.producer != "" {
		if c.requests.byProducer[producer] == nil {
			c.requests.byProducer[producer] = map[uint64][]*request{}
		}
		c.requests.byProducer[producer][created.sequence] = append(c.requests.byProducer[producer][created.sequence], created)
	}
	return created
}

func hashWrites(message *sheafv1.WriteRequest) uint64 {
	// The message was decoded from a history, so it can be encoded.
	encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(&sheafv1.WriteRequest{Writes: message.GetWrites()})
	return maphash.Bytes(textSeed, encoded)
}

func (c *checker) indexAcknowledgement(record *history.Record, request *request) {
	message, results := record.Request.(*sheafv1.WriteRequest), record.Response.(*sheafv1.WriteResponse).GetResults()
	if request.isAcknowledged() {
		c.checkRepeatedResult(record, request, results)
		return
	}
	if first := findAcknowledged(c.requests.byProducer[producerName{request.tile.Name, message.GetProducerId()}][request.sequence]); first != nil {
		c.countCase(RuleReusedSequence)
		c.addViolation(RuleReusedSequence, record, "sequence %d is reported as committed, although it was acknowledged at %v with other writes, %v",
			request.sequence, first.acknowledgedAt, first.writes)
		return
	}
	if len(results) != len(message.GetWrites()) || len(results) != len(request.proposals) {
		c.addViolation(RuleAtomicity, record, "the response has %d results for %d writes, of which %d name a key of the tile",
			len(results), len(message.GetWrites()), len(request.proposals))
		return
	}
	request.acknowledgedAt = record.End
	c.requests.byAcknowledgement[identifyAttempt(record)] = request
	for index, result := range results {
		proposed := request.proposals[index]
		written := proposed.key.findWrite(result.GetVersion())
		if written.request != nil || written.origin != request.tile.Name {
			c.addViolation(RuleSupersedes, record, "%s: tile %q returned version %s, expected an unused version of its own",
				proposed.key, request.tile.Name, written)
		}
		written.request, written.value, written.hasValue = request, proposed.value, true
		written.predecessors = proposed.key.findWrites(result.GetSupersedes())
		request.writes = append(request.writes, written)
		c.checkMetPrecondition(record, message.GetWrites()[index], written)
	}
	request.proposals = nil
}

// hasResult reports whether result is what the write's acknowledgement said.
func (w *write) hasResult(result *sheafv1.WriteResult) bool {
	version := &sheafv1.Version{Timestamp: w.timestamp, Origin: w.origin}
	return proto.Equal(version, result.GetVersion()) && w.predecessors.hasVersions(result.GetSupersedes())
}

// hasVersions reports whether versions names exactly these writes.
func (s siblings) hasVersions(versions []*sheafv1.Version) bool {
	return len(s) == len(versions) && !slices.ContainsFunc(s, func(w *write) bool {
		return !slices.ContainsFunc(versions, func(v *sheafv1.Version) bool { return toVersion(v) == w.version })
	})
}
