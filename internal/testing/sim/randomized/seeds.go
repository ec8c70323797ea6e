package randomized

import (
	"errors"
	"fmt"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

const (
	// SeedsPerPackage is the share of the fixed seeds that this package and moreseeds each run. On two cores, one package
	// with all of them would come close to the default timeout of go test.
	SeedsPerPackage = 850
	// maxFailureCount ends a long run early, since further failures probably repeat these.
	maxFailureCount = 20
	// expectedFailureSeed is the one fixed seed that shows K58. It is an expected failure like those of test/knownbugs.
	expectedFailureSeed = 380
	// traceTailLineCount is the part of the first failure's trace that CheckSeeds prints.
	traceTailLineCount = 60
)

func describeFailure(seed uint64, err error) string {
	return fmt.Sprintf("seed %d: %v\nreplay: go test ./internal/testing/sim/randomized -run TestReplay -seed %d", seed, err, seed)
}

func recordTrace(seed uint64) (string, Result) {
	var trace strings.Builder
	result, _ := Run(seed, &trace)
	return trace.String(), result
}

// CheckSeeds runs seedCount seeds on GOMAXPROCS threads, and reports their failures to t. With isSitesOnly it skips most
// of those without sites. The calls of handleResult are serial.
func CheckSeeds(t *testing.T, firstSeed, seedCount uint64, isSitesOnly bool, handleResult func(Result)) {
	// The live heap is a few megabytes, so the default would collect several times in each run.
	defer debug.SetGCPercent(debug.SetGCPercent(1000))
	var next, failureCount atomic.Uint64
	var mutex sync.Mutex
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for index := next.Add(1) - 1; index < seedCount && failureCount.Load() < maxFailureCount; index = next.Add(1) - 1 {
				seed := firstSeed + index
				if kind, _ := drawSiteKind(seed); isSitesOnly && kind > lastSiteKind {
					continue
				}
				result, err := Run(seed, nil)
				if seed == expectedFailureSeed && errors.Is(err, errK58) {
					t.Log("expected failure of " + describeFailure(seed, err))
				} else if err != nil {
					t.Error(describeFailure(seed, err))
					if failureCount.Add(1) == 1 {
						trace, _ := recordTrace(seed)
						lines := strings.Split(trace, "\n")
						t.Logf("the trace of seed %d ends:\n%s", seed, strings.Join(lines[max(len(lines)-traceTailLineCount, 0):], "\n"))
					}
				}
				mutex.Lock()
				handleResult(result)
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
}
