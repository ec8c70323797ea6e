package daemon

import (
	"bytes"
	"crypto/rand"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/platform/bootclock"
	"github.com/sarnhold-transit/sheafstore/internal/platform/storage"
	"github.com/sarnhold-transit/sheafstore/internal/platform/storage/memdisk"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/clustertest"
)

// recordingDisk records the writes that have been synced, and can delay or block each sync.
type recordingDisk struct {
	*memdisk.Disk
	// syncGate is locked while the disk is stalled. It guards syncDuration.
	syncGate     sync.RWMutex
	syncDuration time.Duration
	mutex        sync.Mutex
	durableBytes []byte
}

type recordingFile struct {
	storage.File
	disk          *recordingDisk
	unsyncedBytes []byte
}

func (d *recordingDisk) Create(name string) (storage.File, error) {
	file, err := d.Disk.Create(name)
	return &recordingFile{File: file, disk: d}, err
}

func (d *recordingDisk) Open(name string) (storage.File, error) {
	file, err := d.Disk.Open(name)
	return &recordingFile{File: file, disk: d}, err
}

func (d *recordingDisk) isDurable(text string) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return bytes.Contains(d.durableBytes, []byte(text))
}

func (f *recordingFile) WriteAt(data []byte, offset int64) (int, error) {
	f.unsyncedBytes = append(f.unsyncedBytes, data...)
	return f.File.WriteAt(data, offset)
}

func (f *recordingFile) Sync() error {
	f.disk.syncGate.RLock()
	defer f.disk.syncGate.RUnlock()
	time.Sleep(f.disk.syncDuration)
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	f.disk.durableBytes, f.unsyncedBytes = append(f.disk.durableBytes, f.unsyncedBytes...), nil
	return f.File.Sync()
}

// pacedCluster runs the event loops of the example topology with fixed intervals, whatever the load.
type pacedCluster struct {
	loops []*eventLoop
	disks []*recordingDisk
}

var slowestPacer = loopPacer{admissionInterval: localPacing.admission.maxInterval, iterationInterval: localPacing.iteration.maxInterval}

func startPacedCluster(t *testing.T, pacer loopPacer) *pacedCluster {
	var ports localcluster.PortAllocator
	t.Cleanup(ports.Release)
	topologyPath, c := clustertest.WriteTopology(t, &ports, clustertest.ReadExampleTopology(t)), new(pacedCluster)
	for _, name := range []string{"n0", "n1", "n2"} {
		file, err := ReadTopologyFile(topologyPath, name)
		clustertest.RequireNoError(t, err)
		disk := &recordingDisk{Disk: memdisk.New()}
		c.loops, c.disks = append(c.loops, startPacedLoop(t, file, disk, pacer)), append(c.disks, disk)
	}
	return c
}

func startPacedLoop(t *testing.T, file TopologyFile, disk storage.Directory, pacer loopPacer) *eventLoop {
	config, loop := node.NewConfig(file.Local), newEventLoop(bootclock.System{})
	config.Bootstrap, config.LoadTopology, config.TopologyDigest = true, file.Load, file.digest
	rand.Read(config.Seed[:])
	loop.node = node.New(config)
	store, _, err := storage.OpenDirectory(disk, storage.Identity{ClusterID: file.Local.ClusterID, NodeName: file.Local.Self.Name}, storage.Options{}, loop.node.Replay)
	clustertest.RequireNoError(t, err)
	writer := startDiskWriter(store, loop, config.Logger)
	loop.disk = writer

	d := &daemon{identityGuard: new(identityGuard), config: Config{File: file}, logger: config.Logger, loop: loop}
	local, err := d.startNode()
	clustertest.RequireNoError(t, err)
	identity, _, err := loadCredentials("", local)
	clustertest.RequireNoError(t, err)
	clustertest.RequireNoError(t, d.openTransport(local, &identity.Peer))
	loop.yielder, err = newYielder()
	clustertest.RequireNoError(t, err)

	// No sample becomes due, so the pacer and the runtime keep their settings.
	loop.usage.sampledAt = time.Now().Add(time.Hour)
	loop.tuner, loop.pacer = &runtimeTuner{sampledAt: loop.usage.sampledAt}, pacer
	go loop.run()
	t.Cleanup(func() {
		loop.close()
		for _, err := range []error{writer.close(), loop.transport.Close(), loop.yielder.close()} {
			clustertest.RequireNoError(t, err)
		}
		if pacer.admittedAt = loop.pacer.admittedAt; loop.pacer != pacer {
			t.Errorf("the pacer has changed to %+v, expected %+v", loop.pacer, pacer)
		}
	})
	return loop
}

func (c *pacedCluster) countDurableCopies(text string) (copyCount int) {
	for _, disk := range c.disks {
		if disk.isDurable(text) {
			copyCount++
		}
	}
	return copyCount
}

// writeNote offers a write of text to each node in turn, and checks the disks at the moment of an acknowledgement.
func (c *pacedCluster) writeNote(t *testing.T, text string) (isCommitted bool) {
	return slices.ContainsFunc(c.loops, func(loop *eventLoop) bool {
		results := make(chan error, 1)
		loop.Submit(func(n *node.Node) {
			tile := n.Topology().TilesByName["west"]
			key := node.Key{Strip: tile.StripsByName["west-depot"], Field: n.Topology().FieldsByName["note"], Name: "key"}
			n.Write(&node.WriteRequest{Tile: tile, Writes: []node.Write{{Key: key, Value: cell.NewText(text)}}, Done: func(_ node.WriteResults, err error) {
				if copyCount := c.countDurableCopies(text); err == nil && copyCount < 2 {
					t.Errorf("a write was acknowledged with %d durable copies, expected at least 2", copyCount)
				}
				results <- err
			}})
		})
		return <-results == nil
	})
}

func (c *pacedCluster) commitNote(t *testing.T) {
	clustertest.WaitUntil(t, "a write commits", func() bool { return c.writeNote(t, rand.Text()) })
}

// A sync ends either while the cycle waits for it or after the cycle has sent its datagrams.
func TestPacedCycleAcknowledgesOnlyDurableWrites(t *testing.T) {
	cluster := startPacedCluster(t, slowestPacer)
	for _, syncDuration := range []time.Duration{0, maxDiskWait / 2, 10 * maxDiskWait} {
		for _, fastDisk := range cluster.disks {
			for _, disk := range cluster.disks {
				disk.syncGate.Lock()
				if disk.syncDuration = syncDuration; disk == fastDisk {
					disk.syncDuration = 0
				}
				disk.syncGate.Unlock()
			}
			for range 3 {
				cluster.commitNote(t)
			}
		}
	}
}

// The owner's disk and one backup's are stalled, so only the other backup can store the write.
func TestPacedCycleSendsDatagramsWhileTheDiskIsStalled(t *testing.T) {
	cluster := startPacedCluster(t, slowestPacer)
	clustertest.WaitUntil(t, "a write reaches the only working disk", func() bool {
		cluster.commitNote(t)
		for _, disk := range cluster.disks[:2] {
			disk.syncGate.Lock()
			defer disk.syncGate.Unlock()
		}
		text := rand.Text()
		return !cluster.writeNote(t, text) && cluster.disks[2].isDurable(text)
	})
	cluster.commitNote(t)
}

func TestRequestsOfOneIntervalShareAnAdmission(t *testing.T) {
	interval := localPacing.admission.maxInterval
	loop, admissionTimes := startPacedCluster(t, loopPacer{admissionInterval: interval}).loops[0], make(chan time.Time, 3)
	recordAdmission := func(*node.Node) { admissionTimes <- loop.pacer.admittedAt }
	loop.Submit(func(n *node.Node) {
		recordAdmission(n)
		loop.Submit(recordAdmission)
		loop.Submit(recordAdmission)
	})
	if first, second, third := <-admissionTimes, <-admissionTimes, <-admissionTimes; second.Sub(first) < interval || !third.Equal(second) {
		t.Errorf("the later admissions followed after %v and %v, expected one after at least %v", second.Sub(first), third.Sub(first), interval)
	}
}
