package storm

import (
	"context"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/testing/bench"
	"github.com/sarnhold-transit/sheafstore/internal/testing/experiment/citysim"
)

// energySampleInterval is short beside the seconds that a binding budget takes to drain a backlog.
const energySampleInterval = 100 * time.Millisecond

// EnergyOutcome is the outcome of a scenario with no readers or watchers.
type EnergyOutcome struct {
	*Outcome
	// Energies holds the true energy at the heal and after each energySampleInterval.
	Energies []float64
}

// IntegrateEnergy returns the time integral of the energy after the heal, by the trapezoidal rule.
func (o *EnergyOutcome) IntegrateEnergy() (integral float64) {
	for index := 1; index < len(o.Energies); index++ {
		integral += (o.Energies[index-1] + o.Energies[index]) / 2 * energySampleInterval.Seconds()
	}
	return integral
}

// SimulateEnergy runs the scenario with only its writes, and samples the energy after the heal.
func SimulateEnergy(ctx context.Context, scenario Scenario) (*EnergyOutcome, error) {
	workload := scenario.getWorkload()
	workload.Watch, workload.OverlapReadRate, workload.TileReadRate = bench.WatchNone, 0, 0
	c, err := startCity(ctx, scenario, workload)
	if err != nil {
		return nil, err
	}
	outcome := &EnergyOutcome{Outcome: c.outcome}
	for elapsed := workload.HealAt; elapsed <= workload.Duration; elapsed += energySampleInterval {
		c.Schedule(elapsed, func() { outcome.Energies = append(outcome.Energies, citysim.ComputeTrueEnergy(c.Cluster)) })
	}
	return outcome, c.runPhases(ctx)
}
