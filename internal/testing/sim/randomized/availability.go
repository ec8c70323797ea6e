package randomized

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

// The time limits of runTimedFaults, to each of which it adds slackRoundTripCount round trips with an fsync.
const (
	maxFailoverOutage = 250 * time.Millisecond
	maxHandoverOutage = 30 * time.Millisecond
	// A disk counts as stalled only after a write's commit timeout.
	maxStallOutage      = 1500 * time.Millisecond
	maxConvergenceTime  = time.Second
	slackRoundTripCount = 20
	// retryDelay is a client's pause between two attempts.
	retryDelay = 2 * time.Millisecond
)

// errK58 is a failure of P8 in which every waiting overlap shows that known bug.
var errK58 = errors.New("P8, known bug K58")

// service describes what clients require of the cluster (P8).
type service struct {
	timeout time.Duration
	// failed, unless nil, is a machine that the clients cannot reach.
	failed *sim.Machine
	// failedSite lists more of them.
	failedSite []*sim.Machine
	// isExempt, unless nil, selects the tiles that may be unavailable.
	isExempt func(tile string) bool
	// leaving holds the memberships that may refuse writes.
	leaving map[topology.Membership]bool
}

func (s service) canReach(n *sim.Node) bool {
	return n.Machine != s.failed && !slices.Contains(s.failedSite, n.Machine)
}

// probe is a client that writes to one tile and then reads its overlaps. It repeats each step until it succeeds.
type probe struct {
	*run
	service
	tile *topology.LocalTile
	// waitReason describes the present step, and is "" after the last.
	waitReason string
	// showsK58Until is the time until which the last read, which was unsettled in the way of that known bug, describes the wait.
	showsK58Until time.Duration
}

// checkService requires that every tile acknowledges a write, and then agrees each of its overlaps.
func (r *run) checkService(required service) {
	var probes []*probe
	if required.isExempt == nil {
		required.isExempt = func(string) bool { return false }
	}
	for _, tile := range r.tiles {
		if p := (&probe{run: r, service: required, tile: tile}); !required.isExempt(tile.Name) {
			probes = append(probes, p)
			p.write()
			r.cluster.Schedule(suspicionInterval, p.suspectOwner)
		}
	}
	start := r.cluster.Now()
	if !r.cluster.PollUntil(required.timeout, retryDelay, func() bool {
		probes = slices.DeleteFunc(probes, func(p *probe) bool { return p.waitReason == "" })
		return len(probes) == 0
	}) && r.cluster.Err() == nil {
		failure := errors.New("P8")
		if !slices.ContainsFunc(probes, func(p *probe) bool { return r.cluster.Now() >= p.showsK58Until }) {
			failure = errK58
		}
		r.cluster.Failf("%w: %v after %v, %s %s; %s", failure, required.timeout, start, probes[0].tile.Name, probes[0].waitReason, r.describeNodes())
	}
}

func (r *run) describeNodes() string {
	var descriptions []string
	for _, n := range r.listMembers() {
		if n.IsRunning() && !n.IsReady() {
			_, detail := n.StateMachine().State()
			descriptions = append(descriptions, n.Name+" reports: "+detail)
		}
	}
	return strings.Join(descriptions, "; ")
}

func (p *probe) suspectOwner() {
	if p.waitReason == "" {
		return
	}
	for _, n := range p.cluster.ListReplicas(p.tile.Name) {
		if p.canReach(n) {
			suspectOwner(n, p.tile)
		}
	}
	p.cluster.Schedule(suspicionInterval, p.suspectOwner)
}

// findOwner returns the reachable node that serves the tile with the highest owner epoch, or nil.
func (p *probe) findOwner() *sim.Node {
	if owner := p.cluster.GetOwner(p.tile.Name); p.canReach(owner) && owner.GetOwnerEpoch(p.tile.Name) != 0 {
		return owner
	}
	return nil
}

// write leaves out the strips of exempt tiles, on which P4 may require a refusal.
func (p *probe) write() {
	tile := p.findTile(p.tile.Name)
	if tile == nil {
		p.waitReason = ""
		return
	}
	p.tile, p.waitReason = tile, "acknowledges no write"
	key, owner := p.drawOrdinaryKey(p.tile), p.findOwner()
	if owner == nil {
		p.cluster.Schedule(retryDelay, p.write)
		return
	}
	strip := p.cluster.Topology.GetStrip(key.Strip)
	for _, member := range strip.Members {
		if p.isExempt(member.Name) || p.leaving[topology.Membership{Tile: tile.ID, Strip: strip.ID}] {
			p.readOverlaps(p.tile.Overlaps)
			return
		}
	}
	request := &promise.Request{Tile: p.tile.Name, Node: owner, Writes: []*promise.Write{{Key: key}}}
	p.checker.SubmitWrite(request, func(attempt *promise.Attempt) {
		if request.IsAcknowledged() {
			p.readOverlaps(p.tile.Overlaps)
		} else {
			p.waitReason = fmt.Sprint("acknowledges no write: ", attempt.Err)
			p.cluster.Schedule(retryDelay+p.timeout/1000, p.write)
		}
	})
}

func (p *probe) awaitsExemptCells(strip *topology.LocalStrip) bool {
	return !strip.GetMember().IsFounder && p.checker.AwaitsAbsentCells(strip, p.isExempt)
}

func (p *probe) readOverlaps(overlaps []*topology.LocalOverlap) {
	tile := p.findTile(p.tile.Name)
	if len(overlaps) == 0 || tile == nil {
		p.waitReason = ""
		return
	}
	overlap := overlaps[0]
	if p.isExempt(overlap.Neighbour) || tile.OverlapsByName[overlap.Name] == nil {
		p.readOverlaps(overlaps[1:])
		return
	}
	p.waitReason = "does not agree " + overlap.Name
	query := promise.OverlapQuery{Target: promise.Target{Node: p.findOwner()}, Tile: tile.Name, Overlap: overlap.Name, Timeout: time.Second}
	if query.Node == nil {
		p.cluster.Schedule(retryDelay, func() { p.readOverlaps(overlaps) })
		return
	}
	start := p.cluster.Now()
	p.checker.ReadOverlap(query, func(read *promise.Read) {
		p.showsK58Until = 0
		// Until the finalization begins, the round must still succeed, which ends the read before its timeout.
		isUnordered := p.checker.IsUnsettledByUnorderedWrites(read, start) && (p.cluster.Now() < start+query.Timeout || query.Node.IsLatched())
		if read.Status == node.StatusAgreed || isUnordered || slices.ContainsFunc(overlap.Strips, p.awaitsExemptCells) {
			p.readOverlaps(overlaps[1:])
		} else {
			if p.checker.AwaitsAbsentNeighbour(overlap, p.isExempt) {
				p.showsK58Until = p.cluster.Now() + 2*query.Timeout
			}
			p.cluster.Schedule(retryDelay+p.timeout/1000, func() { p.readOverlaps(overlaps) })
		}
	})
}

// awaitsCreation reports that tile was added, and that no running node knows the controller to have confirmed its log.
// A confirmed log may have taken writes, so it needs a verified majority like any other, and no controller.
func (r *run) awaitsCreation(tile *topology.LocalTile) bool {
	return r.checker.GetLatestOwnerEpoch(tile.Name) == 0 && r.files[0].RoutesByID[tile.ID] == nil &&
		!slices.ContainsFunc(r.listMembers(), func(n *sim.Node) bool {
			return n.IsRunning() && n.Local.Revision != 0 && n.Local.GetRoute(tile.ID) != nil && !n.Local.GetRoute(tile.ID).IsNew
		})
}

// describeServiceWithoutDeclaration exempts only what needs a log that lacks a verified majority, which takes a
// second failure beside that of the lost machine.
func (r *run) describeServiceWithoutDeclaration() service {
	hasController, isExempt, leaving := r.checker.HasVerifiedMajority(topology.StateTile), map[string]bool{}, map[topology.Membership]bool{}
	for _, tile := range r.tiles {
		if r.awaitsCreation(tile) {
			isExempt[tile.Name] = !hasController
		} else {
			isExempt[tile.Name] = !r.checker.HasVerifiedMajority(tile.ID)
		}
	}
	// Only the controller knows whether a departure has led to a generation.
	for _, n := range r.listMembers() {
		for index := 0; !hasController && n.IsRunning() && index < len(n.Local.Departure.Leaving); index++ {
			leaving[n.Local.Departure.Leaving[index]] = true
		}
	}
	return service{timeout: progressTimeout, leaving: leaving, isExempt: func(tile string) bool {
		exempt, isKnown := isExempt[tile]
		return exempt || !isKnown && !hasController
	}}
}

// checkLossOfMachine ends every fault but the loss of one machine, in whatever state the faults have left
// the tiles. Those with a verified majority must serve. After declare-lost all must, and must regain three replicas.
func (r *run) checkLossOfMachine() {
	lost := pick(r.random, r.listMembers()...).Machine
	lost.IsDisabled, r.isRedundant = true, false
	lost.Wipe()
	r.cancelOperations(func(*operation) bool { return true })
	r.repairAll()
	// A process that was leaving or had a disk error stops within this time, and is started again.
	r.cluster.RunFor(3 * time.Second)
	r.cluster.StartAll()
	r.cluster.RunFor(time.Second)
	// The clients cannot know of a generation that only the lost machine had installed.
	if slices.ContainsFunc(r.listMembers(), r.hasLatestGeneration) {
		r.checkService(r.describeServiceWithoutDeclaration())
	}
	r.declareAfterEachStart(lost, 0)
	// Without a cluster state, --bootstrap waits for every node of the file.
	hasState := slices.ContainsFunc(r.listMembers(), func(n *sim.Node) bool { return n.IsRunning() && n.Local.Revision != 0 })
	if hasState {
		r.checkService(service{timeout: progressTimeout})
	}
	if hasState && r.repairDelay < progressTimeout {
		r.waitUntilNone("P10: expected a repair", func() string {
			// A node that was added again stops if its file is old and a peer shows it the generation that removed it.
			r.startMembers()
			return r.findUnrepairedTile(lost)
		})
	}
	lost.IsDisabled = false
	r.awaitRedundancy()
}

// declareAfterEachStart repeats the declaration, which ends with a process. A disk error may stop one late.
func (r *run) declareAfterEachStart(lost *sim.Machine, previousStartCount int) {
	if startCount := r.countStarts(); lost.IsDisabled {
		if startCount != previousStartCount {
			r.declareLost(lost)
		}
		r.cluster.Schedule(time.Second, func() { r.declareAfterEachStart(lost, startCount) })
	}
}

// runTimedFaults injects one fault at a time into a healthy cluster, and times the outage and the convergence.
// If the cluster state has machines of its own, they are down meanwhile.
func (r *run) runTimedFaults() {
	r.isActive, r.largeProbability = false, 0
	r.waitUntilRedundant()
	for range 3 {
		r.TimedFaultCount++
		r.disableControllers(true)
		r.runClients(sim.Latency{Max: 3 * time.Second}.Draw(r.random))
		required, losesDisk := r.injectTimedFault()
		for _, duration := range []time.Duration{r.drawOutageDuration(), 0} {
			if required.timeout != 0 {
				r.checkService(service{timeout: required.timeout + slackRoundTripCount*r.getRoundTrip(), failed: required.failed})
			}
			r.runClients(duration)
		}
		r.checkTimedConvergence()
		if required.timeout == 0 {
			r.awaitEarlierExpiries()
		}
		if losesDisk || r.random.IntN(2) == 0 {
			r.disableControllers(false)
			r.waitUntilRedundant()
		} else {
			// A machine that has returned must be able to stand in for the next within a second.
			r.cluster.RunFor(time.Second + slackRoundTripCount*r.getRoundTrip())
		}
	}
	r.disableControllers(false)
}

// disableControllers stops or starts the machines that hold nothing but the cluster state. One to which the balancer
// has given a tile's replica keeps running, since the timed fault would be that tile's second.
func (r *run) disableControllers(isDisabled bool) {
	for _, name := range r.layout.controllerNodes {
		n := r.cluster.GetNode(name)
		hasReplica := slices.ContainsFunc(r.tiles, func(tile *topology.LocalTile) bool { return slices.Contains(r.cluster.ListReplicas(tile.Name), n) })
		if n.Machine.IsDisabled = isDisabled && (n.Machine.IsDisabled || !hasReplica); n.Machine.IsDisabled {
			n.Machine.LosePower()
			r.ControllerOutageCount++
		}
		n.Start()
	}
}

func (r *run) drawOutageDuration() time.Duration {
	return sim.Latency{Max: pick(r.random, 100*time.Millisecond, 3*time.Second, 6*time.Second)}.Draw(r.random)
}

func (r *run) runClients(duration time.Duration) {
	r.isActive = true
	r.scheduleBursts(8, duration, 0)
	r.submitBurst()
	r.cluster.RunFor(duration + sim.Latency{Max: 3 * r.getRoundTrip()}.Draw(r.random))
	r.isActive = false
}

func (r *run) waitUntilRedundant() {
	r.awaitRedundancy()
	r.requireRedundancy()
}

// injectTimedFault returns a service without a timeout if the fault is beyond P8.
func (r *run) injectTimedFault() (required service, losesDisk bool) {
	machine, network := pick(r.random, r.listMembers()...).Machine, &r.cluster.Network
	required = service{timeout: maxFailoverOutage, failed: machine}
	fault := r.random.IntN(11)
	for _, n := range machine.Nodes {
		switch fault {
		case 0:
			n.Pause()
		case 1:
			n.Leave(nil)
			required = service{timeout: maxHandoverOutage}
		case 2:
			n.StallDisk(time.Hour)
			required = service{timeout: maxStallOutage}
		}
	}
	others := slices.DeleteFunc(slices.Clone(r.cluster.Nodes), func(n *sim.Node) bool { return n.Machine == machine })
	switch fault {
	case 3:
		machine.LosePower()
	case 4:
		machine.Wipe()
	case 5:
		network.Isolate(machine.Nodes...)
	case 6:
		network.Block(machine.Nodes, others)
	case 7:
		network.Block(others, machine.Nodes)
	case 8:
		network.Isolate(slices.Concat(machine.Nodes, r.pickMachine().Nodes)...)
		required = service{}
	case 9:
		network.Block(machine.Nodes, r.pickMachine().Nodes)
		required = service{}
	case 10:
		for _, n := range r.listMembers() {
			n.Machine.LosePower()
		}
		required = service{}
	}
	return required, fault == 4
}

// checkTimedConvergence ends the fault, and requires that every strip becomes identical with no reader.
func (r *run) checkTimedConvergence() {
	r.repairAll()
	timeout := maxConvergenceTime + slackRoundTripCount*r.getRoundTrip()
	if !r.cluster.PollUntil(timeout, pollInterval, func() bool { return r.checker.FindDivergence() == "" }) {
		r.cluster.Failf("P2: %v after the fault ended, %s", timeout, r.checker.FindDivergence())
	}
}
