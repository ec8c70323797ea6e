package succession

import (
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

func TestMain(m *testing.M) {
	sim.LowerProcessPriority()
	sim.CollectGarbageLessOften()
	m.Run()
}
