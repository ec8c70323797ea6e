package storm

import (
	"math"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/testing/bench"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// The targets for the default settings.
const (
	maxTrafficRatio, maxAcknowledgementRatio = 1.5, 1.5
	maxHealToAgreed                          = 3 * time.Second
)

// Second holds the measurements of one second. A write belongs to the second in which it was sent.
type Second struct {
	BytesPerSecond, PacketsPerSecond float64
	// BudgetShare is the highest share of a budget, burst included, that a node used.
	BudgetShare float64
	// Acknowledgement counts a refused or failed write as infinite. Only a change of owner causes a retry.
	Acknowledgement bench.Histogram
}

func (s Second) getByteRate() float64   { return s.BytesPerSecond }
func (s Second) getPacketRate() float64 { return s.PacketsPerSecond }

// computeP99 covers the acknowledged writes, in milliseconds.
func (s Second) computeP99() float64 {
	milliseconds, _ := s.Acknowledgement.SummarizeFinite(99)
	return float64(milliseconds)
}

// Outcome holds the measurements of one scenario.
type Outcome struct {
	Scenario
	Timeline []Second
	// HealToAgreed has one latency for each watched overlap that was unsettled at the heal.
	HealToAgreed bench.Histogram
}

// Summary compares the seconds after the heal with those before the cut. Each ratio divides the
// worst second after the heal by the mean of the steady seconds.
type Summary struct {
	SteadyBytesPerSecond, SteadyP99Milliseconds    float64
	BytesRatio, PacketsRatio, AcknowledgementRatio float64
	// BudgetShare is the highest of the whole run.
	BudgetShare float64
	// AgreedMilliseconds is the time from the heal until the last overlap was agreed. It is 0 if failovers
	// had left none unsettled.
	AgreedMilliseconds float64
	// FailedWriteCount counts the writes after the heal that were refused or failed.
	FailedWriteCount int64
}

func (o *Outcome) computeSteadyMean(measure func(Second) float64) (mean float64) {
	steady := o.Timeline[:o.SteadyDuration/time.Second]
	for _, second := range steady {
		mean += measure(second) / float64(len(steady))
	}
	return mean
}

// Summarize returns the figures that the targets name.
func (o *Outcome) Summarize() Summary {
	healed := o.Timeline[o.getHealTime()/time.Second:]
	computePeakRatio := func(measure func(Second) float64) (peak float64) {
		for _, second := range healed {
			peak = max(peak, measure(second))
		}
		return peak / o.computeSteadyMean(measure)
	}
	summary := Summary{
		SteadyBytesPerSecond: o.computeSteadyMean(Second.getByteRate), SteadyP99Milliseconds: o.computeSteadyMean(Second.computeP99),
		BytesRatio: computePeakRatio(Second.getByteRate), PacketsRatio: computePeakRatio(Second.getPacketRate),
		AcknowledgementRatio: computePeakRatio(Second.computeP99),
	}
	for _, second := range o.Timeline {
		summary.BudgetShare = max(summary.BudgetShare, second.BudgetShare)
	}
	for _, second := range healed {
		_, failedCount := second.Acknowledgement.SummarizeFinite(99)
		summary.FailedWriteCount += failedCount
	}
	latest, unsettledCount := o.HealToAgreed.SummarizeFinite(100)
	if unsettledCount > 0 {
		summary.AgreedMilliseconds = math.Inf(1)
	} else if !math.IsNaN(float64(latest)) {
		summary.AgreedMilliseconds = float64(latest)
	}
	return summary
}

// ListMissedTargets returns the names of the targets that the run missed. An unknown figure is a miss.
func (s Summary) ListMissedTargets() (names []string) {
	for _, target := range []struct {
		name  string
		isMet bool
	}{
		{"budget", s.BudgetShare <= 1},
		{"traffic", max(s.BytesRatio, s.PacketsRatio) <= maxTrafficRatio},
		{"p99", s.AcknowledgementRatio <= maxAcknowledgementRatio},
		{"agreed", s.AgreedMilliseconds <= float64(maxHealToAgreed.Milliseconds())},
	} {
		if !target.isMet {
			names = append(names, target.name)
		}
	}
	return names
}

// classTraffic is what one node has sent in each class.
type classTraffic = [wire.ClassCount]sim.Traffic

// reading holds every node's counters, which were read at some time from earliest to latest.
type reading struct {
	earliest, latest time.Duration
	traffic          []classTraffic
}

// recordTraffic fills in the traffic between two readings, of nodes that have the budgets of config.
func (s *Second) recordTraffic(before, after reading, config *node.Config) {
	seconds := (after.earliest + after.latest - before.earliest - before.latest).Seconds() / 2
	budgetSeconds := (after.latest - before.earliest + link.BurstDuration).Seconds()
	computeShare := func(amount uint64, rate int64, datagramAmount float64) float64 {
		return float64(amount) / (float64(rate)*budgetSeconds + datagramAmount)
	}
	const datagramBytes = wire.MaxPayloadSize + wire.PacketOverhead
	for index, counters := range after.traffic {
		var sent classTraffic
		for class, counter := range counters {
			previous := before.traffic[index][class]
			sent[class] = sim.Traffic{Bytes: counter.Bytes - previous.Bytes, Packets: counter.Packets - previous.Packets}
			s.BytesPerSecond += float64(sent[class].Bytes) / seconds
			s.PacketsPerSecond += float64(sent[class].Packets) / seconds
		}
		s.BudgetShare = max(s.BudgetShare,
			computeShare(sent[wire.ClassGossip].Bytes, config.GossipBytesPerSecond, datagramBytes),
			computeShare(sent[wire.ClassGossip].Packets, config.GossipPacketsPerSecond, 1),
			computeShare(sent[wire.ClassAgreement].Bytes, config.AgreementBytesPerSecond, datagramBytes))
	}
}
