package check

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
)

// Rule names one checked clause.
type Rule string

// The rules. ../README.md states each one.
const (
	RuleSecondMachine      Rule = "P1 second machine"
	RuleNeverLost          Rule = "P1 never lost"
	RuleOutlivesWriter     Rule = "P1 outlives its writer"
	RuleSupersedes         Rule = "P1 supersedes"
	RuleConvergent         Rule = "P2 convergent"
	RuleKnownWrite         Rule = "P2 known write"
	RuleIdentical          Rule = "P3a identical"
	RuleHeld               Rule = "P3a held"
	RuleFresh              Rule = "P3b fresh"
	RuleChain              Rule = "P3c chain"
	RuleOrdered            Rule = "P3d ordered"
	RuleReadYourWrites     Rule = "P4 read your writes"
	RuleSupersedesReturned Rule = "P4 supersedes returned"
	RuleOlderValue         Rule = "P4 no older value"
	RuleFailureDeadline    Rule = "P5 fails within 2 s"
	RuleRefusalDeadline    Rule = "P5 refused within 100 ms"
	RuleNoEffect           Rule = "P5 no effect"
	RuleAvailable          Rule = "P8 available"
	RuleUnhealthy          Rule = "P8 unhealthy machine"
	RuleUniformlySlow      Rule = "P8 uniformly slow"
	RuleOneOwner           Rule = "P9 one owner"
	RuleStaysDeleted       Rule = "P11 stays deleted"
	RulePurged             Rule = "P11 purged"
	RuleStartsEmpty        Rule = "P11 starts empty"
	RuleChanges            Rule = "P15 changes"
	RuleReadings           Rule = "readings"
	RuleExpiryNotEarly     Rule = "expiry not early"
	RuleExpiryInTime       Rule = "expiry in time"
	RuleObservationOrder   Rule = "observation order"
	RuleOneWinner          Rule = "one winner"
	RuleChecks             Rule = "checks"
	RuleSession            Rule = "session"
	RuleCells              Rule = "cells"
	RuleSettledFlag        Rule = "settled flag"
	RuleStatus             Rule = "status"
	RuleAtVersion          Rule = "atVersion"
	RuleWatch              Rule = "watch"
	RuleDistrict           Rule = "district"
	RuleDisagreements      Rule = "disagreements"
	RuleWatchSilence       Rule = "watch silence"
	RuleSequence           Rule = "sequence"
	RuleReusedSequence     Rule = "reused sequence"
	RulePrecondition       Rule = "precondition"
	RuleAtomicity          Rule = "atomicity"
	RuleErrors             Rule = "errors"
	RuleClusterStatus      Rule = "cluster status"
	RuleRecovery           Rule = "recovery"
	RuleSufficientHistory  Rule = "sufficient history"
)

const (
	// maxExamplesPerRule keeps the report readable: one fault usually breaks a rule thousands of times.
	maxExamplesPerRule = 8
	// maxExcerptBytes keeps a large response from flooding the report.
	maxExcerptBytes = 700
)

// Violation is one example of a broken rule.
type Violation struct {
	Message string `json:"message"`
	// Excerpt is the start of the record that proves it, as JSON.
	Excerpt string `json:"excerpt,omitempty"`
}

// RuleResult is the verdict on one rule.
type RuleResult struct {
	// Judged counts the cases to which the rule applied.
	Judged     int         `json:"judged"`
	Violations int         `json:"violations"`
	Examples   []Violation `json:"examples,omitempty"`
}

// DegradationFigures measures the response to one unhealthy machine.
type DegradationFigures struct {
	Fault string `json:"fault"`
	// Ownership is how long the machine still answered as an owner. Outage is the total of the worst tile.
	Ownership time.Duration `json:"ownership_ns"`
	Outage    time.Duration `json:"outage_ns"`
}

// Report is the verdict on a history.
type Report struct {
	Seed               uint64 `json:"seed"`
	WriteAttempts      int    `json:"write_attempts"`
	AcknowledgedWrites int    `json:"acknowledged_writes"`
	CommitTimeouts     int    `json:"commit_timeouts"`
	// UnknownRequests counts the write requests whose outcome the client never learned.
	UnknownRequests   int `json:"unknown_requests"`
	Reads             int `json:"reads"`
	AgreedReads       int `json:"agreed_reads"`
	WatchEvents       int `json:"watch_events"`
	AgreedWatchEvents int `json:"agreed_watch_events"`
	// OwnerChanges counts the times that a tile's responses came from another node than before, and
	// NotOwnerRefusals the calls that a node refused because it did not own the tile.
	OwnerChanges     int `json:"owner_changes"`
	NotOwnerRefusals int `json:"not_owner_refusals"`
	// LibraryCalls counts the successful writes and reads through the Go client.
	LibraryCalls int `json:"library_calls"`
	// AgreedLibraryEvents counts those of AgreedWatchEvents that it delivered.
	AgreedLibraryEvents int `json:"agreed_library_events"`
	// UnconfirmedReads counts the answers to reads with a session or allowStale that did not prove an owner.
	UnconfirmedReads int `json:"unconfirmed_reads"`
	// RegressedReads counts the unsettled reads that lacked another tile's write which an earlier epoch of the
	// tile held, although no disk was lost.
	RegressedReads int `json:"regressed_reads"`
	// RunningReads counts the ReadOverlap calls whose two tiles were running and connected throughout, and
	// RunningAgreedReads those of them that were agreed.
	RunningReads       int `json:"running_reads"`
	RunningAgreedReads int `json:"running_agreed_reads"`
	// BusiestReads and BusiestAgreedReads are the same for the busiest overlap alone. BusiestWrites counts the
	// acknowledged writes to its strips of two tiles.
	BusiestReads       int `json:"busiest_reads"`
	BusiestAgreedReads int `json:"busiest_agreed_reads"`
	BusiestWrites      int `json:"busiest_writes"`
	// LateConflicts counts the listed cells with a sibling that another one supersedes only through a third
	// write, which had not reached the tile. The promises allow that until the cluster converges.
	LateConflicts int `json:"late_conflicts"`
	// NaiveClaims counts the overlaps that local tile reads showed with a residual of 0, and NaiveErrors
	// those of them that provably lacked a write that the other tile held.
	NaiveClaims   int                    `json:"naive_claims"`
	NaiveErrors   int                    `json:"naive_errors"`
	Faults        map[string]int         `json:"faults"`
	Degradations  []DegradationFigures   `json:"degradations,omitempty"`
	SkippedFaults []history.SkippedFault `json:"skipped_faults"`
	Rules         map[Rule]*RuleResult   `json:"rules"`
}

func newReport(seed uint64) *Report {
	report := &Report{Seed: seed, Faults: map[string]int{}, Rules: map[Rule]*RuleResult{}}
	for _, rule := range []Rule{
		RuleSecondMachine, RuleNeverLost, RuleSupersedes, RuleConvergent, RuleKnownWrite, RuleIdentical, RuleHeld,
		RuleFresh, RuleChain, RuleReadYourWrites, RuleFailureDeadline, RuleRefusalDeadline, RuleNoEffect, RuleCells,
		RuleSettledFlag, RuleStatus, RuleAtVersion, RuleWatch, RuleDistrict, RuleWatchSilence, RuleSequence, RulePrecondition,
		RuleAtomicity, RuleErrors, RuleClusterStatus, RuleRecovery, RuleSufficientHistory, RuleSupersedesReturned,
		RuleOlderValue, RuleReusedSequence, RuleAvailable, RuleOneOwner, RuleSession, RuleStaysDeleted, RulePurged,
		RuleReadings, RuleExpiryNotEarly, RuleExpiryInTime, RuleObservationOrder, RuleOneWinner, RuleChecks,
		RuleOutlivesWriter, RuleStartsEmpty, RuleUnhealthy, RuleUniformlySlow, RuleOrdered, RuleDisagreements, RuleChanges,
	} {
		report.Rules[rule] = &RuleResult{}
	}
	return report
}

// countCase notes that rule applied to one more case.
func (c *checker) countCase(rule Rule) {
	c.report.Rules[rule].Judged++
}

// addViolation notes that record, which may be nil, breaks rule.
func (c *checker) addViolation(rule Rule, record *history.Record, format string, arguments ...any) {
	c.report.addViolation(rule, record, format, arguments...)
}

func (r *Report) addViolation(rule Rule, record *history.Record, format string, arguments ...any) {
	result := r.Rules[rule]
	result.Violations++
	if len(result.Examples) == maxExamplesPerRule {
		return
	}
	violation := Violation{Message: fmt.Sprintf(format, arguments...)}
	if record != nil {
		encoded, err := json.Marshal(record)
		if err != nil {
			encoded = []byte(err.Error())
		}
		violation.Excerpt = strings.ToValidUTF8(string(encoded[:min(len(encoded), maxExcerptBytes)]), "")
	}
	result.Examples = append(result.Examples, violation)
}

// checkEvidence fails a run that broke no promise only because it did too little.
func (r *Report) checkEvidence(complete bool) {
	r.Rules[RuleSufficientHistory].Judged++
	for _, injections := range r.Faults {
		r.Rules[RuleRecovery].Judged += injections
	}
	if r.AcknowledgedWrites == 0 {
		r.addViolation(RuleSufficientHistory, nil, "no write was acknowledged")
	}
	if r.AgreedReads == 0 {
		r.addViolation(RuleSufficientHistory, nil, "no read was agreed")
	}
	if !complete {
		r.addViolation(RuleSufficientHistory, nil, "the run ended before its final reads")
	}
}

// CountViolations returns the total over all rules.
func (r *Report) CountViolations() int {
	total := 0
	for _, result := range r.Rules {
		total += result.Violations
	}
	return total
}

// WriteText prints the report for a terminal.
func (r *Report) WriteText(output io.Writer) error {
	rules := slices.Sorted(maps.Keys(r.Rules))
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "RULE\tJUDGED\tVIOLATIONS")
	for _, rule := range rules {
		fmt.Fprintf(table, "%s\t%d\t%d\n", rule, r.Rules[rule].Judged, r.Rules[rule].Violations)
	}
	fmt.Fprintf(table, "\nseed\t%d\n", r.Seed)
	fmt.Fprintf(table, "writes\t%d acknowledged, in %d attempts; %d commit timeouts; %d requests never resolved\n",
		r.AcknowledgedWrites, r.WriteAttempts, r.CommitTimeouts, r.UnknownRequests)
	fmt.Fprintf(table, "reads\t%d, of which %d agreed\n", r.Reads, r.AgreedReads)
	fmt.Fprintf(table, "Go client\t%d successful calls, %d agreed watch events\n", r.LibraryCalls, r.AgreedLibraryEvents)
	fmt.Fprintf(table, "watch events\t%d, of which %d agreed\n", r.WatchEvents, r.AgreedWatchEvents)
	fmt.Fprintf(table, "owners\t%d changes; %d calls refused by a node that was not the owner; %d unconfirmed reads\n",
		r.OwnerChanges, r.NotOwnerRefusals, r.UnconfirmedReads)
	fmt.Fprintf(table, "regressed reads\t%d unsettled reads lacked a learned write that an earlier epoch held\n", r.RegressedReads)
	fmt.Fprintf(table, "late conflicts\t%d of %d cells listed a write whose indirect successor they also listed\n",
		r.LateConflicts, r.Rules[RuleCells].Judged)
	if r.RunningReads > 0 {
		fmt.Fprintf(table, "agreed share\t%.3f%% of %d overlap reads whose two tiles were running and connected\n",
			100*float64(r.RunningAgreedReads)/float64(r.RunningReads), r.RunningReads)
	}
	if r.BusiestReads > 0 {
		fmt.Fprintf(table, "busiest overlap\t%.3f%% of %d such reads, under %d writes\n",
			100*float64(r.BusiestAgreedReads)/float64(r.BusiestReads), r.BusiestReads, r.BusiestWrites)
	}
	fmt.Fprintf(table, "naive policy\ttrusting a residual of 0 would have been wrong in at least %d of %d cases\n",
		r.NaiveErrors, r.NaiveClaims)
	for _, name := range slices.Sorted(maps.Keys(r.Faults)) {
		fmt.Fprintf(table, "injected\t%s (%d)\n", name, r.Faults[name])
	}
	for _, d := range r.Degradations {
		fmt.Fprintf(table, "unhealthy machine\t%s: answered as an owner for %d ms; %d ms of outage\n", d.Fault, d.Ownership.Milliseconds(), d.Outage.Milliseconds())
	}
	for _, skipped := range r.SkippedFaults {
		fmt.Fprintf(table, "skipped\t%s: %s\n", skipped.Name, skipped.Reason)
	}
	for _, rule := range rules {
		for _, example := range r.Rules[rule].Examples {
			fmt.Fprintf(table, "\nVIOLATION of %s: %s\n", rule, example.Message)
			if example.Excerpt != "" {
				fmt.Fprintf(table, "  %s\n", example.Excerpt)
			}
		}
	}
	fmt.Fprintf(table, "\n%d violations\n", r.CountViolations())
	return table.Flush()
}
