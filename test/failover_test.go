package test

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

// counterWrite is one write of a counterLoad. Its times are zero until the events happen.
type counterWrite struct {
	result                     *sheafv1.WriteResult
	sendTime, acknowledgedTime time.Time
	// agreedTimes holds when the watches at west and at central had the write, or a later one, agreed.
	agreedTimes [2]time.Time
}

// counterLoad writes 0, 1, 2... to one key of west without waiting, reads it back, and watches it from both sides.
type counterLoad struct {
	f     *fixture
	mutex sync.Mutex
	// writes is indexed by value. The first reportedCount have been through reportOutage.
	writes            []counterWrite
	acknowledgedCount int
	reportedCount     int
}

func (f *fixture) startCounterLoad(store *client.Client) *counterLoad {
	load := &counterLoad{f: f}
	ctx, cancel := context.WithCancel(f.ctx)
	var tasks sync.WaitGroup
	for _, task := range []func() error{
		func() error { return load.sendWrites(ctx, store) },
		func() error { return load.sendReads(ctx, store) },
		func() error { return load.watchCounter(ctx, store, "west", 0) },
		func() error { return load.watchCounter(ctx, store, "central", 1) },
	} {
		tasks.Go(func() {
			if err := task(); ctx.Err() == nil {
				f.t.Error(err)
			}
		})
	}
	f.t.Cleanup(func() {
		cancel()
		tasks.Wait()
	})
	return load
}

func (l *counterLoad) sendWrites(ctx context.Context, store *client.Client) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	for value := 0; ctx.Err() == nil; value++ {
		l.mutex.Lock()
		l.writes = append(l.writes, counterWrite{sendTime: time.Now()})
		l.mutex.Unlock()
		writes := []*sheafv1.Write{newPositionWrite("west-tunnel", "counter", int64(value))}
		store.WriteAsync(ctx, "west", writes, func(results []*sheafv1.WriteResult, err error) {
			if err != nil {
				fail(fmt.Errorf("write %d: %w", value, err))
				return
			}
			l.mutex.Lock()
			defer l.mutex.Unlock()
			l.writes[value].result, l.writes[value].acknowledgedTime = results[0], time.Now()
			l.acknowledgedCount = max(l.acknowledgedCount, value+1)
		})
		time.Sleep(2 * time.Millisecond)
	}
	return context.Cause(ctx)
}

func (l *counterLoad) sendReads(ctx context.Context, store *client.Client) error {
	for ; ; time.Sleep(pollInterval) {
		l.mutex.Lock()
		minValue := int64(l.acknowledgedCount - 1)
		l.mutex.Unlock()
		response, err := store.ReadOverlap(ctx, &sheafv1.ReadOverlapRequest{Tile: "west", Overlap: "west-central"})
		if err != nil {
			return err
		}
		if cell := indexCells(response.Cells)["west-tunnel/position/counter"]; cell.GetValue().GetInteger() < minValue {
			return fmt.Errorf("a read returned {%v} after the write of %d was acknowledged", cell, minValue)
		}
	}
}

func (l *counterLoad) watchCounter(ctx context.Context, store *client.Client, tile string, index int) error {
	value, agreedCount := -1, 0
	return store.Watch(ctx, &sheafv1.WatchRequest{Tile: tile, Overlaps: []string{"west-central"}}, func(event *sheafv1.WatchEvent) error {
		if event.Snapshot {
			value = -1
		}
		for _, cell := range event.Cells {
			if cell.Key == "counter" {
				value = int(cell.OverlapValue.GetInteger())
			}
		}
		if event.Status != agreed {
			return nil
		}
		if value+1 < agreedCount {
			return fmt.Errorf("the watch at %s has %d agreed after %d", tile, value, agreedCount-1)
		}
		l.mutex.Lock()
		defer l.mutex.Unlock()
		for ; agreedCount <= value; agreedCount++ {
			l.writes[agreedCount].agreedTimes[index] = time.Now()
		}
		return nil
	})
}

// waitForWrites returns the writes sent so far and the next 20, once they are acknowledged and agreed.
func (l *counterLoad) waitForWrites() (writes []counterWrite) {
	t := l.f.t
	t.Helper()
	l.mutex.Lock()
	endIndex := len(l.writes) + 20
	l.mutex.Unlock()
	waitUntil(t, func() error {
		if t.Failed() {
			t.FailNow()
		}
		l.mutex.Lock()
		defer l.mutex.Unlock()
		isIncomplete := func(write counterWrite) bool {
			return write.result == nil || write.agreedTimes[0].IsZero() || write.agreedTimes[1].IsZero()
		}
		if len(l.writes) < endIndex || slices.ContainsFunc(l.writes[l.reportedCount:endIndex], isIncomplete) {
			return fmt.Errorf("%d writes are acknowledged, expected %d to be acknowledged and agreed", l.acknowledgedCount, endIndex)
		}
		writes = slices.Clone(l.writes[:endIndex])
		return nil
	})
	return writes
}

// reportOutage waits for the end of an outage and for the writes sent during it. It checks that each
// superseded exactly the one before, and logs the longest delays. It returns that of an acknowledgement.
func (l *counterLoad) reportOutage(event string) time.Duration {
	t := l.f.t
	t.Helper()
	l.waitForWrites()
	writes := l.waitForWrites()
	var delays [3]time.Duration
	for ; l.reportedCount < len(writes); l.reportedCount++ {
		write := writes[l.reportedCount]
		for index, endTime := range []time.Time{write.acknowledgedTime, write.agreedTimes[0], write.agreedTimes[1]} {
			delays[index] = max(delays[index], endTime.Sub(write.sendTime).Round(time.Millisecond/10))
		}
		if l.reportedCount > 0 {
			checkEqual(t, []*sheafv1.Version{writes[l.reportedCount-1].result.Version}, write.result.Supersedes)
		}
	}
	t.Logf("%s: acknowledged after at most %v, agreed at west after %v and at central after %v", event, delays[0], delays[1], delays[2])
	return delays[0]
}

func (f *fixture) waitUntilOwner(tile, node string) {
	f.t.Helper()
	isServed := func(state *sheafv1.TileStatus) bool {
		return state.Tile == tile && state.Owned && state.Writable && state.Redundant
	}
	waitWithTimeout(f.t, maxReturnDelay+hangTimeout, func() error {
		status, err := f.store.GetNodeStatus(f.ctx, f.Node(node).ClientAddress())
		if err == nil && !slices.ContainsFunc(status.Tiles, isServed) {
			return fmt.Errorf("unexpected status: %v", status)
		}
		return err
	})
}

// waitForRoute waits until store sends the calls of tile to address.
func (f *fixture) waitForRoute(store *client.Client, tile, address string) {
	f.t.Helper()
	waitUntil(f.t, func() error {
		if actual := must(store.GetAddress(f.ctx, tile))(f.t); actual != address {
			return fmt.Errorf("the client calls %s for tile %s, expected %s", actual, tile, address)
		}
		return nil
	})
}

// machineFault takes n0, the preferred owner of west, away and brings it back.
type machineFault struct{ begin, end func(*fixture) }

var machineFaults = map[string]machineFault{
	"SIGKILL": {func(f *fixture) { f.selectNodes("n0").Kill() }, func(f *fixture) { f.restart("n0") }},
	"SIGTERM": {func(f *fixture) { checkNoError(f.t, f.selectNodes("n0").Stop()) }, func(f *fixture) { f.restart("n0") }},
	"SIGSTOP": {func(f *fixture) { f.selectNodes("n0").Pause() }, func(f *fixture) { f.selectNodes("n0").Resume() }},
	"cut":     {func(f *fixture) { f.Network().Isolate([]string{"n0"}) }, func(f *fixture) { f.Network().Heal() }},
}

func (f *fixture) runFaultUnderLoad(store *client.Client, fault machineFault) {
	load := f.startCounterLoad(store)
	load.reportOutage("start")
	fault.begin(f)
	load.reportOutage("fault")
	fault.end(f)
	f.waitUntilOwner("west", "n0")
	load.reportOutage("return")
}

func TestClientFollowsOwnerThroughFaults(t *testing.T) {
	for name, fault := range machineFaults {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, localcluster.Options{RelayNetwork: name == "cut", CredentialsDirectory: filepath.Join(t.TempDir(), "credentials")})
			f.runFaultUnderLoad(f.store, fault)
			f.waitForRoute(f.store, "west", f.Node("n0").ClientAddress())
		})
	}
}

func TestClientBehindLoadBalancerSurvivesFaults(t *testing.T) {
	for name, fault := range machineFaults {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, localcluster.Options{RelayNetwork: name == "cut"})
			balancer := f.startNginx("", "n1", "n2")
			store := must(client.Connect(f.ctx, client.Config{Routes: map[string]string{"west": balancer, "central": balancer}, RetryTimeout: hangTimeout}))(t)
			t.Cleanup(store.Close)
			f.runFaultUnderLoad(store, fault)
		})
	}
}

func TestCLIFollowsOwnerAndReadsStale(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.selectNodes("n0").Pause()
	f.runClientCommand("put", "west", "west-depot", "position", "train-7", "2000").checkSuccess("@west")
	f.runCommand("get", "west", "west-depot", "--topology", f.TopologyPath()).checkSuccess("2000")

	var response sheafv1.WriteResponse
	checkNoError(t, protojson.Unmarshal([]byte(f.runClientCommand("put", "east", "east-bridge", "note", "k", "seen", "--json").checkSuccess()), &response))

	f.selectNodes("n0", "n1").Kill()
	f.runClientCommand("get", "east", "east-bridge", "--session", response.Session).checkSuccess("seen", "unsettled")
	f.runClientCommand("get", "west", "west-depot").checkFailure("unavailable")
	f.runClientCommand("get", "west", "--overlap", "west-central", "--allow-stale").checkSuccess("unsettled (owner unconfirmed)")
}
