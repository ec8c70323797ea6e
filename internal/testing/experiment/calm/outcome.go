package calm

import (
	"fmt"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/testing/bench"
)

// The targets for the default policy.
const (
	minHealthyAgreedPercent, minDegradedAgreedPercent = 99.9, 99.0
	maxDegradedWriteToAgreed                          = 60 * time.Millisecond
)

// Share counts cases, and those among them that have some property.
type Share struct{ Count, Total int }

func (s *Share) record(hasProperty bool) {
	if s.Total++; hasProperty {
		s.Count++
	}
}

// ComputePercent returns NaN if there was no case.
func (s Share) ComputePercent() float64 { return 100 * float64(s.Count) / float64(s.Total) }

// Counts holds the measurements of an interval. A read belongs to the interval in which it was sent.
type Counts struct {
	// ResultCount is the number of reads and watch events.
	ResultCount int
	// FalseAgreed is the share of false results among the agreed ones. NaiveFalseAgreed is the same for
	// the naive policy, which answers only overlap reads.
	FalseAgreed, NaiveFalseAgreed Share
	// Agreed is the share of agreed overlap reads. RunningAgreed covers those whose two tiles were
	// running, and BusiestAgreed those of them that read the busiest overlap.
	Agreed, RunningAgreed, BusiestAgreed Share
}

// Outcome holds the measurements of one scenario.
type Outcome struct {
	Scenario
	Counts
	// BusiestWriteCount is the number of acknowledged writes to the busiest overlap.
	BusiestWriteCount int
	// Violation describes the first wrong answer of the default policy, or is "".
	Violation string

	// The rest, and Counts.Agreed, is set only by the simulator.
	Timeline []Counts
	// WriteToAgreed times the writes to strips of two tiles, both running, until an agreed event on the other side.
	WriteToAgreed bench.Histogram
}

// Err returns an error if the default policy gave a wrong answer.
func (o *Outcome) Err() error {
	if o.Violation == "" {
		return nil
	}
	return fmt.Errorf("network %s, seed %d: %s", o.GetNetworkName(), o.Seed, o.Violation)
}

// listMissedTargets returns the names of the targets that the run missed. An unknown share is a miss.
func (o *Outcome) listMissedTargets() (names []string) {
	minPercent := minHealthyAgreedPercent
	if o.IsDegraded {
		minPercent = minDegradedAgreedPercent
	}
	if o.Violation != "" {
		names = append(names, "no violation")
	}
	if !(o.RunningAgreed.ComputePercent() >= minPercent) {
		names = append(names, "agreed")
	}
	if o.BusiestRate > 0 && !(o.BusiestAgreed.ComputePercent() >= minPercent) {
		names = append(names, "busiest")
	}
	if p99, _ := o.WriteToAgreed.SummarizeFinite(99); o.IsDegraded && float64(p99) > float64(maxDegradedWriteToAgreed.Milliseconds()) {
		names = append(names, "p99")
	}
	return names
}
