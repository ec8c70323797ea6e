// Package check judges a history against Sheafstore's promises. It knows only the client API and the
// topology file.
//
// The first pass indexes the writes, the owners, the faults and the probes. The results of the writes give each
// key's causal order (causality.go). The second pass streams the reads and watch events, reduces each to a
// view (for each key, the writes that it lists) and compares that with what the promises require. Memory
// grows with the number of writes and probes, not with the number of reads.
//
// Every rule is sound: it fires only if the history proves a violation, however slow the machine was. What
// is unknown (the predecessors of a write whose response was lost, a fault injected from outside, a stall
// of the node or of the checker) is resolved in the system's favour.
package check

import (
	"maps"
	"slices"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
)

// ScanFunc calls visit for each record of the given kinds, or of every kind if none is given, in order.
type ScanFunc func(visit func(*history.Record), kinds ...history.Kind) error

type checker struct {
	header *history.Header
	model  *model.Model
	added  *additions
	// strips lists the strips that the run wrote.
	strips []*model.Strip
	report *Report

	environment *environment
	requests    requestIndex
	keys        map[keyName]*key
	keysByStrip map[*model.Strip][]*key
	chains      map[*model.Overlap]*chain
	watches     map[uint64]*watch
	districts   map[uint64]*district
	final       finalState
	branch      branchState
	dispatch    dispatchState
	phase       history.Phase
	purgeTiming purgeTiming
	refusals    refusalCounts
	// releaseEvents holds the records with Event.Releases.
	releaseEvents []*history.Record

	ownersByEpoch     map[tileEpoch]string
	requestsBySession map[tileSession]*request
	outages           map[service]outage
	// resumableViews holds the cells with which each watch of an overlap ended.
	resumableViews map[resumePoint]view
	streamedTiles  map[streamedTileID]*streamedTile
}

// read is what the promises need to know about a read or a watch event.
type read struct {
	record *history.Record
	tile   *model.Tile
	// start is a time before which the read certainly had not begun.
	start time.Duration
	view  view
	// keys lists the keys that the read covers: one that view lacks was reported as never written.
	keys []*key
}

// Run checks the history that scan yields. The error concerns reading the history, not its verdict.
func Run(header *history.Header, scan ScanFunc) (*Report, error) {
	topology, added, err := readGenerations(header, scan)
	if err != nil {
		return nil, err
	}
	strips, err := topology.ResolveStrips(slices.Concat(header.Strips, slices.Sorted(maps.Keys(added.strips))))
	if err != nil {
		return nil, err
	}
	c := &checker{
		header: header, model: topology, added: added, strips: strips, report: newReport(header.Seed),
		environment: newEnvironment(topology, added, header.ExternalFaults), requests: newRequestIndex(),
		keys: map[keyName]*key{}, keysByStrip: map[*model.Strip][]*key{},
		chains: map[*model.Overlap]*chain{}, watches: map[uint64]*watch{}, districts: map[uint64]*district{},
		final:         newFinalState(),
		ownersByEpoch: map[tileEpoch]string{}, requestsBySession: map[tileSession]*request{},
		branch:        branchState{writesByKey: map[string]*branchWrite{}, finalTiles: map[string]bool{}},
		dispatch:      dispatchState{},
		streamedTiles: map[streamedTileID]*streamedTile{},
		outages:       map[service]outage{}, resumableViews: map[resumePoint]view{},
		purgeTiming: purgeTiming{minDelay: header.PurgeDelay - min(timingTolerance, header.PurgeDelay/2), wrongClocksFrom: forever},
	}
	if header.ExternalFaults {
		c.purgeTiming.wrongClocksFrom = 0
	}
	indexedKinds := []history.Kind{
		history.KindWrite, history.KindReadOverlap, history.KindReadTile, history.KindNodeStatus, history.KindEvent, history.KindProbe,
		history.KindTopology, history.KindClusterStatus, history.KindBranchWrite, history.KindDispatchWrite,
	}
	if err := scan(c.indexRecord, indexedKinds...); err != nil {
		return nil, err
	}
	c.environment.mergeIntervals()
	c.buildCausalOrder()
	c.checkSequences()
	c.checkEpochOrder()
	if err := scan(c.checkRecord); err != nil {
		return nil, err
	}
	c.checkOriginOrders()
	c.checkMedianRefusal()
	for _, d := range c.environment.degradations {
		c.checkDegradation(d)
	}
	c.report.checkEvidence(c.phase == history.PhaseComplete)
	return c.report, nil
}

func (c *checker) indexRecord(record *history.Record) {
	c.indexOwner(record)
	c.indexPlacements(record)
	switch record.Kind {
	case history.KindWrite:
		c.indexWrite(record)
	case history.KindBranchWrite:
		c.indexBranchWrite(record)
	case history.KindDispatchWrite:
		c.indexDispatchWrite(record)
	case history.KindProbe:
		c.environment.addProbe(record)
	case history.KindNodeStatus:
		c.indexOwnedTiles(record)
	case history.KindEvent:
		switch event := record.Event; {
		case event.Releases != nil:
			c.releaseEvents = append(c.releaseEvents, record)
		case event.Fault != nil:
			c.environment.addFault(record)
			if len(event.Fault.SlewedClocks)+len(event.Fault.FrozenClocks) > 0 {
				c.purgeTiming.wrongClocksFrom = min(c.purgeTiming.wrongClocksFrom, record.Start)
			}
			if event.Fault.Branch != nil {
				c.indexBranchGeneration(record)
			}
			if event.Fault.Name != "" {
				c.report.Faults[event.Fault.Name]++
			}
		case event.Skipped != nil:
			c.report.SkippedFaults = append(c.report.SkippedFaults, *event.Skipped)
		case event.Disagreements != nil:
			c.countCase(RuleDisagreements)
			if event.Disagreements.Failure != "" {
				c.addViolation(RuleDisagreements, record, "%s", event.Disagreements.Failure)
			}
		case event.RecoveryFailure != "":
			c.addViolation(RuleRecovery, record, "%s", event.RecoveryFailure)
		}
	}
}

func (c *checker) checkRecord(record *history.Record) {
	if record.IsLibraryCall() && record.Failure == nil && record.Stream == 0 {
		c.report.LibraryCalls++
	}
	c.checkErrorCode(record)
	c.checkUnhealthyOwner(record)
	switch record.Kind {
	case history.KindWrite:
		c.checkWrite(record)
	case history.KindReadOverlap:
		c.checkReadOverlap(record)
	case history.KindReadTile:
		c.checkReadTile(record)
	case history.KindBranchRead:
		c.checkBranchRead(record)
	case history.KindDispatchWrite:
		c.checkDispatchWrite(record)
	case history.KindDispatchRead:
		c.checkDispatchRead(record)
	case history.KindWatchOpen:
		c.openWatch(record)
	case history.KindWatchEvents:
		c.checkWatchEvents(record)
	case history.KindWatchClose:
		c.closeWatch(record)
	case history.KindChanges:
		c.checkChanges(record)
	case history.KindClusterStatus:
		c.checkClusterStatus(record)
	case history.KindEvent:
		if record.Event.Phase != "" {
			c.phase = record.Event.Phase
		}
		if record.Event.Phase == history.PhaseConverging {
			c.final.startedAt = record.End
		}
		if record.Event.Phase == history.PhaseComplete {
			c.checkFinalState()
			c.checkFinalBranch()
			c.final = newFinalState()
		}
	}
}

func (c *checker) checkWrite(record *history.Record) {
	c.report.WriteAttempts++
	message := record.Request.(*sheafv1.WriteRequest)
	if !c.checkWriteError(record, message) {
		return
	}
	tile := c.model.Tiles[message.GetTile()]
	c.checkRefusalTiming(record, c.environment.tiles[tile])
	c.checkWriteService(record, tile, message)
	c.noteDegradedWrite(record, tile)
	if record.Failure != nil {
		c.checkFailedPrecondition(record, message)
		return
	}
	if request := c.requests.byAcknowledgement[identifyAttempt(record)]; request != nil {
		c.report.AcknowledgedWrites += len(request.writes)
		c.checkSecondMachine(record, request)
		c.checkSupersedesHeld(record, request)
		c.checkSupersedesReturned(record, request)
		for _, write := range request.writes {
			write.key.findTimelines(request.tile).acknowledged.add(record.End, 0, siblings{write})
			write.key.findTimelines(request.tile).noteSuperseded(record.End, write)
			c.countBusiestWrite(write.key.strip)
		}
	}
}

func (c *checker) checkReadOverlap(record *history.Record) {
	request, response := record.Request.(*sheafv1.ReadOverlapRequest), record.Response.(*sheafv1.ReadOverlapResponse)
	tile, overlap := c.model.Tiles[request.GetTile()], c.model.Overlaps[request.GetOverlap()]
	if tile == nil || overlap == nil || overlap.Tiles[0] != tile && overlap.Tiles[1] != tile {
		return
	}
	if request.GetAtVersion() != 0 {
		c.checkHistoricalRead(record, tile, overlap)
		return
	}
	c.countAgreedShare(record, overlap, response.GetStatus())
	c.checkReadService(record, tile)
	if record.Failure != nil {
		c.checkReadError(record)
		return
	}
	c.report.Reads++
	r := c.decodeOverlapRead(record, tile, overlap)
	isAgreed := c.checkStatus(record, overlap, response)
	c.checkPlainRead(record, response.GetReason())
	c.checkAgreementService(record, tile, overlap, isAgreed)
	if isAgreed {
		c.report.AgreedReads++
		c.checkAgreed(r, overlap, response.GetVersion(), true)
		c.final.noteAgreedRead(c.phase, r, overlap)
		return
	}
	c.checkLocalValues(r, !acceptsUnconfirmed(request) || response.GetReason() != reasonUnconfirmed)
}

// decodeOverlapRead returns the read of a successful ReadOverlap call.
func (c *checker) decodeOverlapRead(record *history.Record, tile *model.Tile, overlap *model.Overlap) *read {
	response := record.Response.(*sheafv1.ReadOverlapResponse)
	c.checkConflictCount(record, response)
	c.checkNoAbsentCell(record, response.GetCells())
	decoded := c.decodeCells(record, tile, overlap, response.GetCells())
	return &read{record: record, tile: tile, start: record.Start, view: decoded, keys: c.listKeys(overlap.Strips)}
}

// checkLocalValues judges a read that shows a tile's own state. isConfirmed says that its owner must have answered.
func (c *checker) checkLocalValues(r *read, isConfirmed bool) {
	if !isConfirmed {
		c.checkUnconfirmedRead(r)
		return
	}
	c.checkReadYourWrites(r)
	c.checkStaysDeleted(r, r.tile)
	c.checkAtomicity(r)
	c.checkHeld(r)
	c.noteHeld(r, r.tile)
}

// listKeys returns the keys of strips that the history has mentioned so far.
func (c *checker) listKeys(strips []*model.Strip) []*key {
	if len(strips) == 1 {
		return c.keysByStrip[strips[0]]
	}
	var keys []*key
	for _, strip := range strips {
		keys = append(keys, c.keysByStrip[strip]...)
	}
	return keys
}
