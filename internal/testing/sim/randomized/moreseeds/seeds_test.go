// Package moreseeds runs the second half of the fixed seeds.
package moreseeds

import (
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/randomized"
)

func TestMain(m *testing.M) {
	sim.LowerProcessPriority()
	m.Run()
}

func TestSecondHalfOfFixedSeeds(t *testing.T) {
	var runCount int
	randomized.CheckSeeds(t, 1+randomized.SeedsPerPackage, randomized.SeedsPerPackage, false, func(randomized.Result) { runCount++ })
	if runCount != randomized.SeedsPerPackage {
		t.Errorf("%d seeds ran, expected %d", runCount, randomized.SeedsPerPackage)
	}
}
