package scenario

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

func startWithGossipBudget(t *testing.T, bytesPerSecond int64) uncheckedScenario {
	s := uncheckedScenario{newScenario(t, makeGroupFile(1, "abc", "depot@a"), 1, func(config *node.Config) {
		config.GossipBytesPerSecond, config.DefaultBudgets.GossipBytes = bytesPerSecond, false
	})}
	s.Hooks, s.Options.Trace, s.Network.Intercept = sim.Hooks{}, nil, nil
	s.StartAll()
	s.RunFor(settleTime)
	return s
}

func countReceivedBytes(n *sim.Node) (byteCount int) {
	for _, traffic := range n.Received {
		byteCount += int(traffic.Bytes)
	}
	return byteCount
}

// The current backup's traffic measures the replication of new writes, which has no budget.
func TestCatchUpUnderWritesKeepsWithinTheBudget(t *testing.T) {
	const budgetBytes, keyCount, textBytes = 250_000, 200, 5000
	for name, testCase := range map[string]struct {
		bytesPerSecond, totalKeyCount int
		isWiped                       bool
	}{
		"wiped backup, writes below the budget":     {budgetBytes * 7 / 10, math.MaxInt32, true},
		"wiped backup, writes at the budget":        {budgetBytes, math.MaxInt32, true},
		"returning backup, writes above the budget": {3 * budgetBytes, math.MaxInt32, false},
		"returning backup, overtaken by trims":      {10 * budgetBytes, keyCount, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := startWithGossipBudget(t, budgetBytes)
			// Reordered fragments are sent again, which would add traffic that depends on the size of the appends.
			s.Network.Latency.Min = s.Network.Latency.Max
			s.commitTexts(textBatch{"depot", "depot", 0, keyCount, textBytes})
			s.RunFor(settleTime)
			owner, current, lagging := s.GetNode("a"), s.GetNode("b"), s.GetNode("c")
			if lagging.Crash(); testCase.isWiped {
				lagging.Machine.Wipe()
			}
			s.startOverwriting(textBatch{"depot", "depot", 0, 1, textBytes}, testCase.totalKeyCount, time.Second*textBytes/time.Duration(testCase.bytesPerSecond))
			s.RunFor(time.Second * 3 / 2)
			lagging.Start()
			for second, isRedundant := 0, false; !isRedundant; second++ {
				s.require(second < 30, "the backup to catch up within 30 s")
				currentBytes, laggingBytes, endAt := countReceivedBytes(current), countReceivedBytes(lagging), s.Now()+time.Second
				isRedundant = s.takeSurvey(owner).IsRedundant
				s.RunFor(endAt - s.Now())
				currentBytes, laggingBytes = countReceivedBytes(current)-currentBytes, countReceivedBytes(lagging)-laggingBytes
				// New records wait for one budgeted append, so those of the previous second's end may arrive in this one.
				maxBytes := budgetBytes + currentBytes + currentBytes/10
				s.require(laggingBytes <= maxBytes, fmt.Sprintf("at most %d bytes in a second, but the backup got %d", maxBytes, laggingBytes))
			}
		})
	}
}

// The trim skips nearly all that c lacks. What remains is less than a paced append, and no further write adds to it.
func TestCatchUpEndsAfterATrimLeavesLessThanOneAppend(t *testing.T) {
	s := startWithGossipBudget(t, 20_000)
	lagging := s.GetNode("c")
	lagging.Crash()
	for range 3 {
		s.commitTexts(textBatch{"depot", "depot", 0, 1, 30_000})
	}
	s.RunFor(settleTime)
	lagging.Start()
	s.RunFor(100 * time.Millisecond)
	s.commitTexts(textBatch{"depot", "depot", 0, 1, 50_000})
	s.commitTexts(textBatch{"depot", "depot", 0, 1, 10})
	s.RunFor(time.Minute)
	s.requireRedundancy()
}
