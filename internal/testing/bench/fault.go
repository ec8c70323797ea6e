package bench

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

// The kinds of fault besides localcluster.FaultKinds.
const (
	// FaultWipe kills the nodes and deletes their directories.
	FaultWipe localcluster.FaultKind = "wipe"
	// FaultDrain drains the target, and undrains it at the end. The run issues these commands on an existing cluster too.
	FaultDrain localcluster.FaultKind = "drain"
	// FaultLinkCut drops the datagrams between two targets, and FaultLinkOneWay those from the first to the second.
	FaultLinkCut    localcluster.FaultKind = "link-cut"
	FaultLinkOneWay localcluster.FaultKind = "link-one-way"
	// FaultLinkFlap cuts and heals that link, for flapInterval each.
	FaultLinkFlap localcluster.FaultKind = "link-flap"
	// FaultDisconnect resets every connection of the run's clients, and fails their dials. Its target is clientsTarget.
	FaultDisconnect localcluster.FaultKind = "disconnect"
)

// flapInterval exceeds the default failure timeout, and is below the delay of a tile's return.
const flapInterval = 500 * time.Millisecond

var linkFaultKinds = []localcluster.FaultKind{FaultLinkCut, FaultLinkOneWay, FaultLinkFlap}

// FaultKinds lists every valid Fault.Kind.
var FaultKinds = slices.Concat(localcluster.FaultKinds, []localcluster.FaultKind{FaultWipe, FaultDrain, FaultDisconnect}, linkFaultKinds)

var faultPattern = regexp.MustCompile(`^([^:]+):(.+)@([^-]+)-(.+)$`)

// Fault is the failure of a machine, of a site, or of the link between two. Its times count from the start of the measured interval.
type Fault struct {
	Kind localcluster.FaultKind `json:"kind"`
	// Target names a machine or a site. For a link it names two, with a comma between them.
	Target string        `json:"target"`
	Start  time.Duration `json:"start_ns"`
	// End may lie after the measured interval.
	End time.Duration `json:"end_ns"`
}

// ParseFault parses "KIND:TARGET@START-END", such as "kill:m0@5s-15s" or "link-cut:s0,s1@5s-15s".
func ParseFault(text string) (Fault, error) {
	if match := faultPattern.FindStringSubmatch(text); match != nil {
		start, startError := time.ParseDuration(match[3])
		end, endError := time.ParseDuration(match[4])
		if startError == nil && endError == nil {
			return Fault{Kind: localcluster.FaultKind(match[1]), Target: match[2], Start: start, End: end}, nil
		}
	}
	return Fault{}, fmt.Errorf("fault is %q, expected KIND:TARGET@START-END, such as kill:m0@5s-15s", text)
}

// String returns the form that ParseFault accepts.
func (f Fault) String() string { return fmt.Sprintf("%s:%s@%v-%v", f.Kind, f.Target, f.Start, f.End) }

func (f Fault) isOfLink() bool { return slices.Contains(linkFaultKinds, f.Kind) }

// isAbrupt reports that the fault stops its tiles at its start, and not at some later time of the nodes' choice.
func (f Fault) isAbrupt() bool {
	return slices.Contains([]localcluster.FaultKind{localcluster.FaultKill, localcluster.FaultFreeze, localcluster.FaultCut, FaultWipe}, f.Kind)
}

// listDomains returns the names of the machines or sites in Target.
func (f Fault) listDomains() []string {
	if f.Kind == FaultDisconnect {
		return nil
	}
	if f.isOfLink() {
		return strings.Split(f.Target, ",")
	}
	return []string{f.Target}
}

// needsInjector reports that only a local cluster or another program can carry out the fault.
func (f Fault) needsInjector() bool { return f.Kind != FaultDrain && f.Kind != FaultDisconnect }

func (f Fault) affects(n *node) bool { return slices.ContainsFunc(f.listDomains(), n.isIn) }

// getRequiredKind returns the entry of localcluster.Options.Faults that the fault needs.
func (f Fault) getRequiredKind() localcluster.FaultKind {
	if f.isOfLink() {
		return localcluster.FaultCut
	}
	return f.Kind
}

func (w Workload) validateFaults() error {
	const earliestStart = outageLead + outageWindow
	for index, f := range w.Faults {
		domains := f.listDomains()
		switch {
		case !slices.Contains(FaultKinds, f.Kind):
			return fmt.Errorf("--fault %v has the kind %q, expected one of %q", f, f.Kind, FaultKinds)
		case f.isOfLink() && (len(domains) != 2 || domains[0] == domains[1]):
			return fmt.Errorf("--fault %v has the target %q, expected two different machines or sites, such as s0,s1", f, f.Target)
		case f.Kind == FaultDisconnect && f.Target != clientsTarget:
			return fmt.Errorf("--fault %v has the target %q, expected %q", f, f.Target, clientsTarget)
		case f.Start < earliestStart || f.Start > w.Duration-outageWindow || f.End <= f.Start:
			return fmt.Errorf("--fault is %v, expected a start from %v to %v before the end of --duration, and a later end",
				f, earliestStart, outageWindow)
		case index > 0 && f.Start < w.Faults[index-1].Start:
			return fmt.Errorf("--fault %v follows %v, expected the order of their starts", f, w.Faults[index-1])
		case slices.ContainsFunc(w.Faults[:index], func(earlier Fault) bool { return earlier.Target == f.Target && earlier.End >= f.Start }):
			return fmt.Errorf("--fault %v starts before an earlier fault of %q has ended", f, f.Target)
		}
	}
	return nil
}

// checkFaultTargets returns an error if a fault names a machine or a site that the topology lacks.
func (m *model) checkFaultTargets(faults []Fault) error {
	for _, f := range faults {
		for _, domain := range f.listDomains() {
			if len(m.listNodeNames(domain)) == 0 {
				return fmt.Errorf("--fault %v names %q, which is no machine or site of the topology", f, domain)
			}
		}
	}
	return nil
}

// getLastFaultEnd returns 0 if there is no fault.
func (w Workload) getLastFaultEnd() (end time.Duration) {
	for _, f := range w.Faults {
		end = max(end, f.End)
	}
	return end
}

// applyFaults returns when the last fault has ended, also if something else injects the faults.
func (r *run) applyFaults(ctx context.Context) {
	var group sync.WaitGroup
	for _, f := range r.Faults {
		group.Go(func() {
			if err := r.applyFault(ctx, f); err != nil {
				r.abort(fmt.Errorf("fault %v: %w", f, err))
			}
		})
	}
	group.Wait()
}

func (r *run) applyFault(ctx context.Context, f Fault) error {
	origin := r.startAt.Add(r.Warmup)
	endAt := origin.Add(f.End)
	if isInjected := r.options.Local != nil || f.Kind == FaultDisconnect || f.Kind == FaultDrain && r.options.Shard.Index == 0; !isInjected {
		return sleepUntil(ctx, endAt)
	}
	if err := sleepUntil(ctx, origin.Add(f.Start)); err != nil {
		return err
	}
	if f.isOfLink() {
		return r.applyLinkFault(ctx, f, endAt)
	}
	end, err := r.beginFault(ctx, f)
	if err != nil {
		return err
	}
	if err := sleepUntil(ctx, endAt); err != nil {
		return err
	}
	return end(ctx)
}

func (r *run) beginFault(ctx context.Context, f Fault) (end func(context.Context) error, err error) {
	if f.Kind == FaultDisconnect {
		r.dialer.setBlocked(true)
		return func(context.Context) error { r.dialer.setBlocked(false); return nil }, nil
	}
	if f.Kind == FaultDrain {
		undrain := func(ctx context.Context) error { return r.store.Undrain(ctx, f.Target, nil) }
		return undrain, r.store.Drain(ctx, f.Target, nil)
	}
	var nodes localcluster.Group
	for _, name := range r.model.listNodeNames(f.Target) {
		nodes = append(nodes, r.options.Local.Node(name))
	}
	if f.Kind == FaultWipe {
		return func(ctx context.Context) error { return nodes.Start(ctx) }, nodes.Wipe()
	}
	return r.options.Local.BeginFault(f.Kind, nodes)
}

func (r *run) applyLinkFault(ctx context.Context, f Fault, endAt time.Time) error {
	domains := f.listDomains()
	first, second := r.model.listNodeNames(domains[0]), r.model.listNodeNames(domains[1])
	cutUntil := func(healAt time.Time) error {
		defer r.options.Local.Network().CutOneWay(first, second)()
		if f.Kind != FaultLinkOneWay {
			defer r.options.Local.Network().CutOneWay(second, first)()
		}
		return sleepUntil(ctx, healAt)
	}
	if f.Kind != FaultLinkFlap {
		return cutUntil(endAt)
	}
	for time.Now().Before(endAt) {
		if err := cutUntil(time.Now().Add(min(flapInterval, time.Until(endAt)))); err != nil {
			return err
		}
		if err := sleepUntil(ctx, time.Now().Add(min(flapInterval, time.Until(endAt)))); err != nil {
			return err
		}
	}
	return nil
}
