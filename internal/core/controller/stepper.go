package controller

import (
	"fmt"
	"iter"
	"runtime/debug"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
)

// A plan visits every tile several times, which takes up to 170 ms with 20,000 tiles and a site down. In one piece that would
// pass for a failure of the controller's node. The plan therefore runs as a coroutine of the event loop, a few thousand visits at a time:
//
//	event loop   -- step ---- reports, writes ---- step ---- reports, writes ---- step, propose -->
//
// Invariants:
//
//  1. Only the event loop resumes it, so a run is as deterministic as one without steps.
//  2. No revision is proposed meanwhile, so the plan reads one state throughout.
//  3. It may act on a report that a later one has replaced between two steps, as it would if the network had delayed that one.

const (
	// stepVisitCount takes 1 to 4 ms. stepInterval leaves the node's tiles half of the core even then.
	stepVisitCount = 4096
	stepInterval   = 4 * time.Millisecond
	// degradedVisitCount is the further work for a tile with a failed or a temporary replica.
	degradedVisitCount = 4
)

// stepper runs one function at a time in steps.
type stepper struct {
	timer timer.Timer
	// resume and stop are those of iter.Pull, and nil unless a function runs.
	resume func() (struct{}, bool)
	stop   func()
	done   func()
}

// stepperCancellation is the panic that unwinds a cancelled function.
type stepperCancellation struct{}

func (s *stepper) init(clock *timer.Clock) { clock.Init(&s.timer, s.runStep) }

func (s *stepper) isRunning() bool { return s.resume != nil }

// start runs the first step of function, and done after the last. A step ends in the call of countVisits that fills it.
func (s *stepper) start(function func(countVisits func(count int)), done func()) {
	s.done = done
	s.resume, s.stop = iter.Pull(func(suspend func(struct{}) bool) {
		defer recoverCancellation()
		visitCount := 0
		function(func(count int) {
			visitCount += count
			if visitCount < stepVisitCount {
				return
			}
			visitCount = 0
			if !suspend(struct{}{}) {
				panic(stepperCancellation{})
			}
		})
	})
	s.runStep()
}

// recoverCancellation gives any other panic the coroutine's stack, which iter.Pull would drop.
func recoverCancellation() {
	if cause := recover(); cause != nil && cause != (stepperCancellation{}) {
		panic(fmt.Errorf("%v\n%s", cause, debug.Stack()))
	}
}

func (s *stepper) runStep() {
	_, isSuspended := s.resume()
	if isSuspended {
		s.timer.SetAfter(stepInterval)
		return
	}
	s.resume, s.stop = nil, nil
	s.done()
}

// cancel ends the function between two steps, without a call of done.
func (s *stepper) cancel() {
	if s.isRunning() {
		s.timer.Stop()
		s.stop()
		s.resume, s.stop = nil, nil
	}
}
