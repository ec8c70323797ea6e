package peer

// A firewall can stop the connections between two sites and pass their datagrams. The calls then need a path of their own:
//
//	F -> A        a call          A's host acknowledges neither its data nor a new connection, so F begins a check
//	F -> A        ReadClock       a response ends the check, also a later one
//	A -> F        any datagram    so A runs
//	F -> R -> A   ReadClock       R is in a third site
//	F -> A        ReadClock       again, since A may have restarted meanwhile; a response within presentPathDelay ends the check
//	F -> R -> A   every call
//	F -> A        ReadClock       beside a call or a survey, after the hold time; a response ends the use of R
//	F -> S -> A   ReadClock       beside that probe if R is drained; a response moves the calls to S
//
// The host of a late or paused node still acknowledges, and a node that is down sends no datagram, so neither causes a relayed
// probe. A probe has the token of the call that has caused it (journal/bugs/large-requests-and-slow-links/k311-link-drops-only-tcp.md).

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
)

const (
	// presentPathDelay exceeds TCP's first retransmission timeout. The present path gets it before and after the other probes.
	presentPathDelay = 250 * time.Millisecond
	// datagramTimeout covers a check of the datagrams, which may wait 1 s for its turn. probeTimeout covers the two handshakes of a relayed probe.
	datagramTimeout, probeTimeout = 1500 * time.Millisecond, 2 * time.Second
	checkTimeout                  = datagramTimeout + 2*probeTimeout
	// probedRelayCount relays are probed in one check, and the next ones in the next.
	probedRelayCount = 2
	// Each check that keeps the path doubles the pause before the next.
	minCheckPause, maxCheckPause = 250 * time.Millisecond, 2 * time.Second
	// The datagrams' path is probed after the hold time, and then once in probeTimeout. A further failure within maxHoldTime doubles the former.
	minHoldTime, maxHoldTime = 3 * time.Second, time.Minute
)

// AcknowledgedConnection is a result of a DialFunction that has the kernel's view of the other host.
type AcknowledgedConnection interface {
	// IsUnacknowledgedFor reports that sent data waits for an acknowledgement, and that none has arrived within duration.
	IsUnacknowledgedFor(duration time.Duration) bool
}

// isUnacknowledged is false for a call without a connection, whose dial raises the suspicion.
func (c *Call) isUnacknowledged() bool {
	stored := c.connection.Load()
	if stored == nil {
		return false
	}
	connection := *stored
	if secured, isSecured := connection.(*tls.Conn); isSecured {
		connection = secured.NetConn()
	}
	acknowledged, hasState := connection.(AcknowledgedConnection)
	// The request may have left some time after the start of the call.
	return hasState && acknowledged.IsUnacknowledgedFor(pathSuspicionDelay/2)
}

// dialSuspicionKey is the context key of the function that follows a late or failed dial. The transport dials with the values of a call's context.
type dialSuspicionKey struct{}

func (dial DialFunction) withSuspicion() DialFunction {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		suspect, hasSuspect := ctx.Value(dialSuspicionKey{}).(func())
		if !hasSuspect {
			return dial(ctx, network, address)
		}
		defer time.AfterFunc(pathSuspicionDelay, suspect).Stop()
		connection, err := dial(ctx, network, address)
		if err != nil {
			suspect()
		}
		return connection, err
	}
}

// checkSchedule limits the checks of the calls to one node. It needs the mutex of Paths.
type checkSchedule struct {
	isChecking bool
	// attemptCount selects the relays of the next check.
	attemptCount  int
	nextCheckTime time.Time
	pause         time.Duration
	// returnedAt is when the calls have last returned to the path of the datagrams.
	nextRecoveryTime, returnedAt time.Time
	holdTime                     time.Duration
}

// beginCheck looks for another path to target. It does not block.
func (c *Client) beginCheck(target *topology.Peer, authorization string) {
	c.Paths.mutex.Lock()
	defer c.Paths.mutex.Unlock()
	state := c.Paths.getLocked(target.ID)
	schedule, present := &state.schedule, state.path
	if schedule.isChecking || time.Now().Before(schedule.nextCheckTime) {
		return
	}
	schedule.isChecking = true
	attemptCount := schedule.attemptCount
	go func() {
		relay, isFound := c.findPath(target, authorization, present, attemptCount)
		c.Paths.mutex.Lock()
		defer c.Paths.mutex.Unlock()
		if schedule.isChecking = false; isFound && state.number == present.number {
			c.Paths.Logger.Warn("the connections to a node fail although its datagrams arrive, so calls take another path; check the firewalls",
				"peer", target.Name, "site", target.Site, "relay", c.getNodeName(relay))
			schedule.recordSwitch(state.relay == state.datagramRelay)
			state.switchTo(relay, true)
		} else {
			schedule.recordKeptPath()
		}
	}()
}

func (s *checkSchedule) recordSwitch(leavesDatagramPath bool) {
	if leavesDatagramPath {
		if s.holdTime = min(2*s.holdTime, maxHoldTime); time.Since(s.returnedAt) > maxHoldTime {
			s.holdTime = minHoldTime
		}
		s.nextRecoveryTime = time.Now().Add(s.holdTime)
	}
	s.pause = 0
}

func (s *checkSchedule) recordKeptPath() {
	if time.Since(s.nextCheckTime) > checkTimeout+maxCheckPause {
		s.pause = 0
	}
	s.attemptCount++
	s.pause = min(max(2*s.pause, minCheckPause), maxCheckPause)
	s.nextCheckTime = time.Now().Add(s.pause)
}

// beginRecoveryProbe returns the calls to the path of the datagrams if that carries one. It does not block.
func (c *Client) beginRecoveryProbe(target *topology.Peer, authorization string) {
	c.Paths.mutex.Lock()
	defer c.Paths.mutex.Unlock()
	state := c.Paths.getLocked(target.ID)
	schedule, present := &state.schedule, state.path
	if time.Now().Before(schedule.nextRecoveryTime) {
		return
	}
	schedule.nextRecoveryTime = time.Now().Add(probeTimeout)
	if local := c.getTopology(); local.NodesByID[present.relay] != nil && local.IsDrained(local.NodesByID[present.relay]) {
		schedule.attemptCount++
		go c.replaceDrainedRelay(target, authorization, present, schedule.attemptCount)
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
		defer cancel()
		// On the direct path, the refusal of a probe without a token comes from target too.
		status := c.probePath(ctx, target, authorization, path{relay: present.datagramRelay, number: present.number})
		if status == 0 || status != http.StatusOK && present.datagramRelay != 0 {
			return
		}
		c.Paths.mutex.Lock()
		defer c.Paths.mutex.Unlock()
		if state.number == present.number && state.datagramRelay == present.datagramRelay {
			c.Paths.Logger.Info("the connections to a node work again", "peer", target.Name)
			schedule.returnedAt = time.Now()
			state.switchTo(present.datagramRelay, false)
		}
	}()
}

// replaceDrainedRelay probes one relay that is not drained, and moves the later calls to target there if it carries the probe.
func (c *Client) replaceDrainedRelay(target *topology.Peer, authorization string, present path, attemptCount int) {
	local := c.getTopology()
	candidates := slices.DeleteFunc(listThirdSiteNodes(local, target), local.IsDrained)
	if len(candidates) == 0 {
		return
	}
	relay := candidates[(uint64(local.Self.ID)>>1+uint64(attemptCount))%uint64(len(candidates))]
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	if c.probePath(ctx, target, authorization, path{relay: relay.ID, number: present.number}) != http.StatusOK {
		return
	}
	c.Paths.mutex.Lock()
	defer c.Paths.mutex.Unlock()
	if state := c.Paths.getLocked(target.ID); state.number == present.number {
		c.Paths.Logger.Info("the relay of the calls to a node is drained, so they take another", "peer", target.Name, "relay", relay.Name)
		state.switchTo(relay.ID, false)
	}
}

// getNodeName returns "" for 0 and for a removed node.
func (c *Client) getNodeName(id topology.NodeID) string {
	if node := c.getTopology().NodesByID[id]; node != nil {
		return node.Name
	}
	return ""
}

// findPath returns the relay, or 0, of a path to target that has answered while present has not.
func (c *Client) findPath(target *topology.Peer, authorization string, present path, attemptCount int) (relay topology.NodeID, isFound bool) {
	startTime := time.Now()
	// The check ends with a response on the present path, and with a switch by the datagrams.
	ctx, cancel := context.WithTimeout(present.lifetime, checkTimeout)
	defer cancel()
	probePresentPath := func() {
		if c.probePath(ctx, target, authorization, present) != 0 {
			cancel()
		}
	}
	go probePresentPath()
	for hasDatagram := false; !hasDatagram; hasDatagram = c.Paths.HasDatagramWithin(ctx, target.ID, time.Since(startTime)) {
		if time.Since(startTime) >= datagramTimeout {
			return 0, false
		}
		c.Paths.Suspect(target.ID)
		if wait.Sleep(ctx, presentPathDelay) != nil {
			return 0, false
		}
	}
	probeTime, alternatives := time.Now(), c.listAlternatives(target, present.relay, attemptCount)
	probeContext, cancelProbes := context.WithTimeout(ctx, probeTimeout)
	defer cancelProbes()
	type probeResult struct {
		relay  topology.NodeID
		status int
	}
	results := make(chan probeResult, len(alternatives))
	for _, alternative := range alternatives {
		go func() {
			results <- probeResult{alternative, c.probePath(probeContext, target, authorization, path{relay: alternative, number: present.number})}
		}()
	}
	for range alternatives {
		if result := <-results; result.status == http.StatusOK {
			go probePresentPath()
			return result.relay, wait.Sleep(ctx, max(presentPathDelay, time.Since(probeTime))) == nil
		}
	}
	return 0, false
}

// listAlternatives returns the relays to probe, with 0 for the direct path. Their order depends only on this node, so that its calls to a
// whole site share a connection. Every other check omits the drained nodes.
func (c *Client) listAlternatives(target *topology.Peer, presentRelay topology.NodeID, attemptCount int) (relays []topology.NodeID) {
	local := c.getTopology()
	candidates := slices.DeleteFunc(listThirdSiteNodes(local, target), func(node *topology.Peer) bool { return node.ID == presentRelay })
	if undrained := slices.DeleteFunc(slices.Clone(candidates), local.IsDrained); len(undrained) > 0 && attemptCount%2 == 0 {
		candidates = undrained
	}
	start := uint64(local.Self.ID)>>1 + uint64(attemptCount*probedRelayCount)
	for offset := range uint64(min(len(candidates), probedRelayCount)) {
		relays = append(relays, candidates[(start+offset)%uint64(len(candidates))].ID)
	}
	if presentRelay != 0 {
		relays = append(relays, 0)
	}
	return relays
}

func listThirdSiteNodes(local *topology.Local, target *topology.Peer) []*topology.Peer {
	return slices.DeleteFunc(slices.Clone(local.Nodes), func(node *topology.Peer) bool { return node.Site == local.Self.Site || node.Site == target.Site })
}

// probePath returns the HTTP status of a call of ReadClock at target, which needs neither a role nor the event loop, or 0 without a response.
func (c *Client) probePath(ctx context.Context, target *topology.Peer, authorization string, probed path) (status int) {
	call := &Call{Address: target.ClientAddress, Node: target.Name, Authorization: authorization}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, BaseURL+sheafv1connect.SheafServiceReadClockProcedure, http.NoBody)
	if err != nil {
		return 0
	}
	request.Header.Set("Content-Type", "application/proto")
	c.setHeaders(request.Header, call)
	response, err := c.sendOnPath(request, call, target, probed)
	if err != nil {
		return 0
	}
	_ = response.Body.Close() // Only the status matters.
	return response.StatusCode
}
