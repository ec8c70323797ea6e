package history

import (
	"flag"
	"fmt"
	"io"
	"os"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "the first seed of TestSeeds")
	seedCount = flag.Uint64("seed-count", 40, "the number of seeds that TestSeeds runs")
	isTracing = flag.Bool("print-trace", false, "print the trace of each seed")
)

func TestMain(m *testing.M) {
	sim.LowerProcessPriority()
	m.Run()
}

func TestSeeds(t *testing.T) {
	results := make([]Result, *seedCount)
	t.Run("seed", func(t *testing.T) {
		for index := range *seedCount {
			seed := *firstSeed + index
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				var trace io.Writer
				if *isTracing {
					trace = os.Stdout
				}
				var err error
				results[index], err = Run(seed, trace)
				if err != nil {
					t.Errorf("%v\nreplay: go test ./internal/testing/sim/history -first-seed %d -seed-count 1 -print-trace", err, seed)
				}
			})
		}
	})
	var totals Result
	for _, result := range results {
		totals.DirectoryRestoreCount += result.DirectoryRestoreCount
		totals.OldCopyCount += result.OldCopyCount
		totals.DiscardedCopyCount += result.DiscardedCopyCount
	}
	t.Logf("totals: %+v", totals)
	if *seedCount >= 40 && min(totals.DirectoryRestoreCount, totals.OldCopyCount, totals.DiscardedCopyCount) == 0 {
		t.Error("a total is 0, so the seeds do not exercise that step")
	}
}
