package daemon

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
)

func newTestGate() (*clientGate, wait.Signal) {
	isWoken := wait.NewSignal()
	gate := newClientGate(isWoken.Notify, func() bool { return true })
	gate.beginSlice(0)
	return gate, isWoken
}

// The bound is a count, and a slow host only lowers it.
func TestLoopRunsBetweenThePiecesOfABurst(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const clientCount, workDuration = 300, time.Millisecond
	gate, _ := newTestGate()
	var clients sync.WaitGroup
	var finishedCount atomic.Int64
	for range clientCount {
		clients.Go(func() {
			gate.pass()
			for startTime := time.Now(); time.Since(startTime) < workDuration; {
				continue
			}
			finishedCount.Add(1)
		})
	}
	var longestRun int64
	for previousCount := int64(0); previousCount < clientCount; gate.beginSlice(0) {
		runtime.Gosched()
		count := finishedCount.Load()
		longestRun, previousCount = max(longestRun, count-previousCount), count
	}
	clients.Wait()
	// A goroutine that is preempted after its pass finishes in a later slice.
	if expected := int64(3 * minClientSlice / workDuration); longestRun > expected {
		t.Errorf("%d clients ran between two iterations, expected at most %d", longestRun, expected)
	}
}

// startPasses returns a function that counts how many of count calls of pass have returned.
func startPasses(count int, pass func()) (countPassed func() int) {
	var passedCount atomic.Int64
	for range count {
		go func() {
			pass()
			passedCount.Add(1)
		}()
	}
	return func() int {
		synctest.Wait()
		return int(passedCount.Load())
	}
}

func TestGateOpensWhileTheLoopIsStuck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, isWoken := newTestGate()
		gate.pass()
		time.Sleep(minClientSlice)
		countPassed := startPasses(20, gate.pass)
		if actual := countPassed(); actual != freePassCount-1 || len(isWoken) == 0 {
			t.Errorf("%d calls passed after the slice, expected %d and a wake-up", actual, freePassCount-1)
		}
		time.Sleep(maxGateDelay)
		if earlier, later := countPassed(), startPasses(20, gate.pass)(); earlier != 20 || later != 20 {
			t.Errorf("%d earlier and %d later calls passed, expected all", earlier, later)
		}
	})
}

func TestSlowIterationKeepsMostOfTheProcessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const iterationDuration, workDuration = 5 * time.Second, time.Millisecond
		gate, _ := newTestGate()
		var clientTime time.Duration
		for endTime := time.Now().Add(iterationDuration); time.Now().Before(endTime); clientTime += workDuration {
			gate.pass()
			time.Sleep(workDuration)
		}
		if clientTime < iterationDuration/10 || clientTime > iterationDuration/4 {
			t.Errorf("the clients ran for %v of an iteration of %v, expected a tenth to a quarter", clientTime, iterationDuration)
		}
	})
}

func TestClientsRunBesideAnIterationOnAnotherProcessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, _ := newTestGate()
		gate.hasOneProcessor = func() bool { return false }
		gate.pass()
		gate.isIterating.Store(true)
		time.Sleep(maxClientSlice)
		if actual := startPasses(20, gate.pass)(); actual != 20 {
			t.Errorf("%d calls passed, expected all", actual)
		}
	})
}

func TestNewConnectionsAreDividedAmongIterations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, _ := newTestGate()
		countPassed := startPasses(3*maxHandshakeCount, func() { gate.passNewConnection(nil) })
		for sliceCount := 1; sliceCount <= 3; sliceCount++ {
			if actual := countPassed(); actual != sliceCount*maxHandshakeCount {
				t.Errorf("%d connections passed in %d slices, expected %d in each", actual, sliceCount, maxHandshakeCount)
			}
			gate.beginSlice(minClientSlice + time.Duration(sliceCount))
		}
	})
}

func TestAbandonedConnectionsTakeNoPartOfASlice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const abandonedCount, iterationDuration = 1000, maxGateDelay / 2
		gate, _ := newTestGate()
		var handshakeCount atomic.Int64
		countReturned := startPasses(abandonedCount, func() {
			if gate.passNewConnection(func() bool { return true }) {
				handshakeCount.Add(1)
			}
		})
		for range minAbandonmentDelay / iterationDuration {
			time.Sleep(iterationDuration)
			gate.beginSlice(0)
		}
		expected := int64(maxHandshakeCount * (1 + minAbandonmentDelay/iterationDuration))
		if actual := countReturned(); actual != abandonedCount || handshakeCount.Load() > expected {
			t.Errorf("%d connections left the queue after %d handshakes, expected all after at most %d", actual, handshakeCount.Load(), expected)
		}
	})
}
