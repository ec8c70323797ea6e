package test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/archive/store"
)

const (
	// maxReplayLag is how old a write that an agreed replay lacks may be (docs/operate/archive.md).
	maxReplayLag = 350 * time.Millisecond
	// replayStep is the time between two checked replays.
	replayStep = 25 * time.Millisecond
	// maxWriteInterval leaves the overlap unchanged for several of the node's checks.
	maxWriteInterval = 2500 * time.Millisecond
)

// borderWrite is the only write of its key. version is nil unless it was acknowledged.
type borderWrite struct {
	sentAt, acknowledgedAt time.Time
	version                *sheafv1.Version
}

// borderHistory records the writes and the agreed reads of the overlap west-central, at both of its tiles.
type borderHistory struct {
	cancel  context.CancelFunc
	clients sync.WaitGroup

	mutex          sync.Mutex
	writesByKey    map[string]borderWrite
	cellsByVersion map[uint64]map[string]*sheafv1.Cell
}

func (f *fixture) startBorderHistory() *borderHistory {
	ctx, cancel := context.WithCancel(f.ctx)
	h := &borderHistory{cancel: cancel, writesByKey: map[string]borderWrite{}, cellsByVersion: map[uint64]map[string]*sheafv1.Cell{}}
	f.t.Cleanup(h.stop)
	for _, tile := range []string{"west", "central"} {
		h.clients.Go(func() {
			for index := 0; ctx.Err() == nil; index++ {
				h.recordWrite(ctx, f.store, tile, fmt.Sprint(tile, "-", index))
				time.Sleep(rand.N(maxWriteInterval))
			}
		})
	}
	h.clients.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(replayStep) {
			h.recordRead(ctx, f.store)
		}
	})
	return h
}

func (h *borderHistory) stop() {
	h.cancel()
	h.clients.Wait()
}

func (h *borderHistory) recordWrite(ctx context.Context, cluster *client.Client, tile, key string) {
	write := borderWrite{sentAt: time.Now()}
	if results, err := cluster.Write(ctx, tile, client.Put("west-tunnel", "note", key, client.Text(key))); err == nil {
		write.acknowledgedAt, write.version = time.Now(), results[0].Version
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.writesByKey[key] = write
}

func (h *borderHistory) recordRead(ctx context.Context, cluster *client.Client) {
	response, err := cluster.ReadOverlap(ctx, &sheafv1.ReadOverlapRequest{Tile: "west", Overlap: "west-central"})
	if err != nil || response.Status != agreed {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.cellsByVersion[response.Version] = indexCells(response.Cells)
}

// checkBorder returns an error if the history contradicts the replay of the time at.
func (h *borderHistory) checkBorder(at time.Time, border *store.Border) error {
	cells := indexCells(border.Cells)
	for _, cell := range cells {
		write, exists := h.writesByKey[cell.Key]
		if !exists || write.sentAt.After(at) || cell.Value.GetText() != cell.Key || write.version != nil && !proto.Equal(write.version, cell.Version) {
			return fmt.Errorf("it has {%v}, whose write is %+v", cell, write)
		}
		if _, hasAuthor := border.Authors[store.NewWriteID(cell, cell.Version)]; !hasAuthor {
			return fmt.Errorf("it has no writer for {%v}", cell)
		}
	}
	if border.Status != store.StatusAgreed {
		return nil
	}
	for key, write := range h.writesByKey {
		if write.version != nil && at.Sub(write.acknowledgedAt) > maxReplayLag && cells["west-tunnel/note/"+key] == nil {
			return fmt.Errorf("it lacks key %s, which was acknowledged %v earlier", key, at.Sub(write.acknowledgedAt))
		}
	}
	isEqual := func(a, b *sheafv1.Cell) bool { return proto.Equal(a, b) }
	if expected, wasRead := h.cellsByVersion[border.Version]; wasRead && !maps.EqualFunc(cells, expected, isEqual) {
		return fmt.Errorf("it has the cells %v, but a read of its version had %v", cells, expected)
	}
	return nil
}

// timeInterval excludes both of its ends.
type timeInterval struct{ start, end time.Time }

func (i timeInterval) contains(at time.Time) bool { return at.After(i.start) && at.Before(i.end) }

// checkHistory replays each replayStep of checked. In no interval of partitions could the two tiles reach each other.
func (a *archiver) checkHistory(h *borderHistory, checked timeInterval, partitions []timeInterval) {
	t := a.t
	t.Helper()
	reader := must(store.OpenReader(a.directory))(t)
	countsByStatus, comparedCount, lastVersion := map[string]int{}, 0, uint64(0)
	for at := checked.start; at.Before(checked.end); at = at.Add(replayStep) {
		border := must(reader.Replay("west-central", at, 0))(t)
		countsByStatus[border.Status+" "+border.Reason]++
		if err := h.checkBorder(at, border); err != nil {
			t.Fatalf("the replay of %v is %+v, and %v", at, border.State, err)
		}
		if border.Status != store.StatusAgreed {
			continue
		}
		isPartitioned := slices.ContainsFunc(partitions, func(partition timeInterval) bool {
			return partition.contains(at) && partition.contains(at.Add(-maxReplayLag))
		})
		if isPartitioned || border.Version < lastVersion {
			t.Fatalf("the replay of %v is %+v, after version %d and with the partitions %v", at, border.State, lastVersion, partitions)
		}
		lastVersion = border.Version
		if h.cellsByVersion[border.Version] != nil {
			comparedCount++
		}
	}
	t.Logf("the replays were %v, and %d had the version of a read", countsByStatus, comparedCount)
	if comparedCount == 0 {
		t.Error("no agreed replay has the version of a recorded read")
	}

	rowCounts := map[string]int{}
	for _, row := range a.readChanges() {
		rowCounts[row.Key]++
	}
	for key, write := range h.writesByKey {
		if count := rowCounts[key]; count > 1 || count == 0 && write.version != nil {
			t.Errorf("the archive has %d rows of key %s, whose write is %+v", count, key, write)
		}
	}
	checkEqual(t, 0, rowCounts[""]) // A gap has no key.
}

func TestReplayMatchesTheRecordedHistoryUnderFaults(t *testing.T) {
	const faultDuration = 2 * time.Second
	f := startFixture(t, localcluster.Options{RelayNetwork: true})
	archivers := []*archiver{
		f.startArchiver(f.options.BinaryPath, t.TempDir()), f.startArchiver(f.options.BinaryPath, t.TempDir(), "--heartbeat", "2s"),
	}
	waitUntilArchived := func() {
		f.waitUntilRedundant()
		for _, a := range archivers {
			a.waitForRecord("west-central", func(result replayResult) bool { return result.Status == store.StatusAgreed })
		}
	}
	waitUntilArchived()
	checked, h := timeInterval{start: time.Now()}, f.startBorderHistory()
	var partitions []timeInterval
	beginFaults := []func() (end func()){
		func() func() { return f.Network().Isolate([]string{"n1"}) },
		func() func() {
			f.selectNodes("n0").Kill()
			return func() { f.restart("n0") }
		},
		func() func() {
			f.Network().Partition([]string{"n0"}, []string{"n1"}, []string{"n2"})
			start := time.Now()
			return func() {
				partitions = append(partitions, timeInterval{start, time.Now()})
				f.Network().Heal()
			}
		},
		func() func() {
			f.selectNodes("n1").Pause()
			return f.selectNodes("n1").Resume
		},
		func() func() {
			signalArchivers(archivers, syscall.SIGSTOP)
			return func() { signalArchivers(archivers, syscall.SIGCONT) }
		},
	}
	for _, beginFault := range beginFaults {
		endFault := beginFault()
		time.Sleep(faultDuration)
		endFault()
		waitUntilArchived()
	}
	h.stop()
	checked.end = time.Now()
	cellCount := len(f.readAgreed("west", "west-central").Cells)
	for _, a := range archivers {
		a.waitForAgreedRecord("west", "west-central", cellCount)
		checkEqual(t, 0, a.stop(syscall.SIGTERM))
		a.checkHistory(h, checked, partitions)
	}
}

func signalArchivers(archivers []*archiver, signal syscall.Signal) {
	for _, a := range archivers {
		checkNoError(a.t, a.command.Process.Signal(signal))
	}
}

// A stall of the host can unsettle the overlap, so the test takes the first attempt without one.
func TestReplayIsAgreedUpToAWriteBetweenLongHeartbeats(t *testing.T) {
	const quietDuration = time.Second
	f := startFixture(t, localcluster.Options{})
	a := f.startArchiver(f.options.BinaryPath, t.TempDir(), "--heartbeat", "10s")
	writeCount := 0
	writeNewKey := func() time.Time {
		writeCount++
		f.write("central", client.Put("west-tunnel", "note", fmt.Sprint(writeCount), client.Text("fog")))
		return time.Now()
	}
	waitUntil(t, func() error {
		start := writeNewKey()
		time.Sleep(quietDuration)
		end := writeNewKey()
		// An event of every overlap lets the archive's horizon pass end.
		time.Sleep(replayStep)
		f.write("central", client.Put("line-a", "note", "horizon", client.Text(fmt.Sprint(writeCount))))
		time.Sleep(maxReplayLag)
		reader, err := store.OpenReader(a.directory)
		for at := start; err == nil && at.Before(end); at = at.Add(replayStep) {
			if border := must(reader.Replay("west-central", at, 0))(t); border.Status != store.StatusAgreed {
				err = fmt.Errorf("%v before a write the replay is %+v, expected it to be agreed", end.Sub(at), border.State)
			}
		}
		return err
	})
}

// Only the events' expires_in_ms shows that their reads took less than this --timeout.
func TestReplayIsAgreedWithATimeoutAboveTheReplayLag(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	a := f.startArchiver(f.options.BinaryPath, t.TempDir(), "--timeout", "1s")
	waitUntil(t, func() error {
		reader, err := store.OpenReader(a.directory)
		if err != nil {
			return err
		}
		if border, err := reader.Replay("west-central", time.Now().Add(-time.Second), 0); err != nil || border.Status != store.StatusAgreed {
			return errors.Join(err, fmt.Errorf("the replay is %+v, expected it to be agreed", border))
		}
		return nil
	})
}
