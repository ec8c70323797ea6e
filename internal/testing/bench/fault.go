package bench

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

var faultPattern = regexp.MustCompile(`^([^:]+):(.+)@([^-]+)-(.+)$`)

// Fault is the failure of one machine. Its times count from the start of the measured interval.
type Fault struct {
	Kind    localcluster.FaultKind `json:"kind"`
	Machine string                 `json:"machine"`
	Start   time.Duration          `json:"start_ns"`
	// End may lie after the measured interval.
	End time.Duration `json:"end_ns"`
}

// ParseFault parses "KIND:MACHINE@START-END", such as "kill:m0@5s-15s".
func ParseFault(text string) (Fault, error) {
	if match := faultPattern.FindStringSubmatch(text); match != nil {
		start, startError := time.ParseDuration(match[3])
		end, endError := time.ParseDuration(match[4])
		if startError == nil && endError == nil {
			return Fault{Kind: localcluster.FaultKind(match[1]), Machine: match[2], Start: start, End: end}, nil
		}
	}
	return Fault{}, fmt.Errorf("fault is %q, expected KIND:MACHINE@START-END, such as kill:m0@5s-15s", text)
}

// String returns the form that ParseFault accepts.
func (f Fault) String() string { return fmt.Sprintf("%s:%s@%v-%v", f.Kind, f.Machine, f.Start, f.End) }

func (w Workload) validateFaults() error {
	const earliestStart = outageLead + outageWindow
	for index, f := range w.Faults {
		switch {
		case !slices.Contains(localcluster.FaultKinds, f.Kind):
			return fmt.Errorf("--fault %v has the kind %q, expected one of %q", f, f.Kind, localcluster.FaultKinds)
		case f.Start < earliestStart || f.Start > w.Duration-outageWindow || f.End <= f.Start:
			return fmt.Errorf("--fault is %v, expected a start from %v to %v before the end of --duration, and a later end", f, earliestStart, outageWindow)
		case index > 0 && f.Start < w.Faults[index-1].Start:
			return fmt.Errorf("--fault %v follows %v, expected the order of their starts", f, w.Faults[index-1])
		case slices.ContainsFunc(w.Faults[:index], func(earlier Fault) bool { return earlier.Machine == f.Machine && earlier.End >= f.Start }):
			return fmt.Errorf("--fault %v starts before an earlier fault of machine %q has ended", f, f.Machine)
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
	cluster, origin := r.options.Local, r.startAt.Add(r.Warmup)
	if cluster == nil {
		return sleepUntil(ctx, origin.Add(f.End))
	}
	if err := sleepUntil(ctx, origin.Add(f.Start)); err != nil {
		return err
	}
	end, err := cluster.BeginFault(f.Kind, cluster.Machine(f.Machine))
	if err != nil {
		return err
	}
	if err := sleepUntil(ctx, origin.Add(f.End)); err != nil {
		return err
	}
	return end(ctx)
}
