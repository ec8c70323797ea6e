package migration_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/migration"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/storage"
	"github.com/sarnhold-transit/sheafstore/internal/platform/storage/memdisk"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

const (
	fixtureDirectory = "../../../test/testdata/format-1-killed"
	// stepTimeout is the simulated time that a migration may take.
	stepTimeout = time.Minute
)

// recordedWrite is a line of writes.jsonl. Response is nil unless the request was acknowledged.
type recordedWrite struct {
	Request struct {
		Tile   string
		Writes []struct{ Strip, Field, Key string }
	}
	Response *struct {
		Results []struct {
			Version struct {
				Timestamp uint64 `json:",string"`
			}
		}
	}
}

// upgrade is a simulated cluster on the data directories of the fixture.
type upgrade struct {
	*sim.Cluster
	t *testing.T
	// installed lists the nodes that have durably held an epoch of each tile.
	installed map[cell.TileID][]*sim.Node
	// mayMoveTiles accepts the node that the controller prefers as a tile's owner, instead of that of the file.
	mayMoveTiles bool
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func loadDisk(t testing.TB, name string) *memdisk.Disk {
	disk, err := memdisk.Load(os.DirFS(filepath.Join(fixtureDirectory, "nodes", name)))
	requireNoError(t, err)
	return disk
}

// newUpgrade starts no node. changeTopology may be nil.
func newUpgrade(t *testing.T, options sim.Options, changeTopology func(*topology.File)) *upgrade {
	file, err := topology.Load(filepath.Join(fixtureDirectory, "topology.json"))
	requireNoError(t, err)
	if changeTopology != nil {
		changeTopology(file)
	}
	compiled, err := topology.Compile(file)
	requireNoError(t, err)
	if options.Configure == nil {
		options.Configure = func(config *node.Config) {
			// The first epochs then cause checkpoints, which must repeat the frozen replicas.
			config.Bootstrap, config.MinCheckpointBytes = false, 1
		}
	}
	u := &upgrade{Cluster: sim.NewCluster(compiled, options), t: t, installed: map[cell.TileID][]*sim.Node{}}
	for _, n := range u.Nodes {
		n.Disk = loadDisk(t, n.Name)
	}
	u.OnDurable = func(n *sim.Node, block []byte) {
		visitEntries(t, block, func(entry *stored.Entry) { u.checkEntry(n, entry) })
	}
	return u
}

func visitEntries(t testing.TB, block []byte, visit func(*stored.Entry)) {
	requireNoError(t, codec.VisitFrames(block, func(frame []byte) error {
		var entry stored.Entry
		err := entry.Decode(frame)
		visit(&entry)
		return err
	}))
}

// checkEntry requires that a frozen replica is dropped only after each of its tiles has reached all replicas.
func (u *upgrade) checkEntry(n *sim.Node, entry *stored.Entry) {
	if entry.Type == stored.EntryInstall && !slices.Contains(u.installed[entry.Tile], n) {
		u.installed[entry.Tile] = append(u.installed[entry.Tile], n)
	}
	for _, route := range u.Topology.Routes {
		if entry.Type == stored.EntryFormat1 && route.Node.ID == topology.NodeID(entry.Tile) && len(u.installed[route.ID]) < len(route.Replicas) {
			u.Failf("%s dropped its replica of %s while tile %s was only on %v", n, route.Node.Name, route.Tile, u.installed[route.ID])
		}
	}
}

// hasFormat1 reports whether a copy of the node's disk still replays anything of format 1.
func (u *upgrade) hasFormat1(n *sim.Node) (hasEntry bool) {
	identity := storage.Identity{ClusterID: u.Topology.File.ClusterID, NodeName: n.Name}
	_, recovery, err := storage.OpenDirectory(n.Disk.Clone(), identity, storage.Options{IsSynchronous: true, ConvertFormat1: migration.Convert}, func(block []byte) error {
		visitEntries(u.t, block, func(entry *stored.Entry) { hasEntry = hasEntry || entry.Type == stored.EntryFormat1 })
		return nil
	})
	requireNoError(u.t, err)
	requireNoError(u.t, recovery.Damage)
	return hasEntry
}

func (u *upgrade) isMigrated() bool {
	lacksOwner := func(route topology.Route) bool {
		expected := u.GetNodeByID(route.Node.ID)
		if u.mayMoveTiles {
			expected = u.ListReplicas(route.Tile)[0]
		}
		return expected.GetOwnerEpoch(route.Tile) == 0
	}
	return !slices.ContainsFunc(u.Topology.Routes, lacksOwner) && !slices.ContainsFunc(u.Nodes, u.hasFormat1)
}

// finishAndCheck runs until format 1 is gone, and checks every acknowledged write.
func (u *upgrade) finishAndCheck(description string) {
	u.t.Helper()
	u.StartAll()
	if !u.PollUntil(stepTimeout, 500*time.Millisecond, u.isMigrated) || u.Err() != nil {
		u.t.Fatalf("%s: the migration did not finish: %v", description, u.Err())
	}
	content, err := os.ReadFile(filepath.Join(fixtureDirectory, "writes.jsonl"))
	requireNoError(u.t, err)
	for line := range bytes.Lines(content) {
		var record recordedWrite
		requireNoError(u.t, json.Unmarshal(line, &record))
		owner := u.GetOwner(record.Request.Tile)
		for index := 0; record.Response != nil && index < len(record.Request.Writes); index++ {
			write := record.Request.Writes[index]
			key := node.Key{Strip: owner.Local.TilesByName[record.Request.Tile].StripsByName[write.Strip], Field: owner.Local.FieldsByName[write.Field], Name: write.Key}
			siblings := key.Strip.AppendSiblings(nil, key.Field, owner.StateMachine().InspectTiles().InspectCell(key))
			if len(siblings) != 1 || siblings[0].Timestamp != record.Response.Results[index].Version.Timestamp {
				u.t.Fatalf("%s: key %s holds %v, expected the write of %s", description, write.Key, siblings, line)
			}
		}
	}
}

// crashAtStep ends victim at its disk operation with the index step, and reports whether there is one.
func (u *upgrade) crashAtStep(victim *sim.Node, step int) bool {
	victim.Disk.CrashAfter(step)
	u.StartAll()
	// The simulator starts a crashed process again after 50 ms.
	for !u.RunUntil(500*time.Millisecond, func() bool { return !victim.IsRunning() }) {
		if u.isMigrated() || u.Err() != nil || u.Now() > stepTimeout {
			victim.Disk.CancelFaults()
			return false
		}
	}
	return true
}

func TestCrashAtEveryDiskOperationLosesNothing(t *testing.T) {
	for name, injectFault := range map[string]func(u *upgrade, victim *sim.Machine, step int){
		"process crash": func(*upgrade, *sim.Machine, int) {},
		"power cut of all machines": func(u *upgrade, _ *sim.Machine, _ int) {
			for _, machine := range u.Machines {
				machine.LosePower()
			}
		},
		"power cut and a lost disk": func(u *upgrade, victim *sim.Machine, step int) {
			victim.LosePower()
			u.Machines[step%len(u.Machines)].Wipe()
		},
		"power cut and a return to format 1": func(u *upgrade, victim *sim.Machine, step int) {
			victim.LosePower()
			n := u.Nodes[step%len(u.Nodes)]
			n.ReplaceDisk(loadDisk(u.t, n.Name))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for victimIndex := range 4 {
				step := 0
				for hasCrashed := true; hasCrashed; step++ {
					u := newUpgrade(t, sim.NewOptions(uint64(step)), nil)
					victim := u.Nodes[victimIndex]
					if hasCrashed = u.crashAtStep(victim, step); hasCrashed {
						injectFault(u, victim.Machine, step)
					}
					u.finishAndCheck(fmt.Sprintf("%s at operation %d", victim, step))
				}
				if step == 1 {
					t.Errorf("node %d never crashed", victimIndex)
				}
				t.Logf("node %d: %d crash points", victimIndex, step-1)
			}
		})
	}
}

// rollBack returns the disk as it was when its first segment ended at about offset.
func rollBack(t *testing.T, disk *memdisk.Disk, offset int) *memdisk.Disk {
	const segmentHeaderSize = 62
	for _, name := range []string{"segment-0000000001", "segment-0000000002"} {
		if content, err := disk.ReadFile(name); err == nil {
			clear(content[max(offset, segmentHeaderSize):])
			disk.SetFile(name, content)
		} else if offset != 0 {
			t.Fatal(err)
		}
		offset = 0
	}
	return disk
}

func TestOldOrEmptyDirectoryIsCompletedOverALossyNetwork(t *testing.T) {
	for seed := range uint64(40) {
		options := sim.NewOptions(seed)
		options.Network.LossProbability, options.Network.DuplicationProbability = 0.1, 0.1
		// The small budget splits a fetch into several parts, and --bootstrap must not hide the backups' logs.
		options.Configure = func(config *node.Config) { config.GossipBytesPerSecond, config.Bootstrap = 100_000, seed >= 20 }
		u := newUpgrade(t, options, nil)
		n, offset := u.Nodes[seed%4], int(seed/4%5)*6000
		if offset == 0 {
			n.Machine.Wipe()
		} else {
			n.Disk = rollBack(t, n.Disk, offset)
		}
		u.finishAndCheck(fmt.Sprintf("seed %d: %s at offset %d", seed, n, offset))
	}
}

func TestMigrationWaitsForEveryReplica(t *testing.T) {
	u := newUpgrade(t, sim.NewOptions(1), nil)
	// n1 is a backup of n0 and n2, and may hold their only second copy of a write.
	for _, name := range []string{"n0", "n2", "n3"} {
		u.GetNode(name).Start()
	}
	u.RunFor(10 * time.Second)
	if _, detail := u.GetNode("n0").StateMachine().State(); u.GetNode("n0").GetOwnerEpoch("t0") != 0 || !strings.Contains(detail, `"n1"`) || !u.hasFormat1(u.GetNode("n0")) {
		t.Fatalf("n0 reports %q, expected it to wait for n1 and keep its data", detail)
	}
	u.finishAndCheck("after n1 has started")
}

func TestTopologyThatMovesATileIsRefusedAndDropsNothing(t *testing.T) {
	for _, isWiped := range []bool{false, true} {
		u := newUpgrade(t, sim.NewOptions(1), func(file *topology.File) { file.Tiles[0].Node, file.Tiles[1].Node = "n2", "n2" })
		n0 := u.GetNode("n0")
		if isWiped {
			n0.Machine.Wipe()
		}
		var refusing []string
		u.OnFatalError = func(n *sim.Node, err error) {
			if strings.Contains(err.Error(), "would drop stored data") {
				refusing = append(refusing, n.Name)
			}
		}
		u.StartAll()
		u.RunFor(10 * time.Second)
		if !slices.Contains(refusing, "n1") || !slices.Contains(refusing, "n3") || !isWiped && !slices.Contains(refusing, "n0") {
			t.Fatalf("wiped %t: the nodes %q refuse the topology, expected each that holds a replica of n0", isWiped, refusing)
		}
		for _, tile := range []string{"t0", "t1"} {
			if len(u.installed[topology.NewTileID(tile)]) > 0 {
				t.Fatalf("wiped %t: tile %s was created without its data", isWiped, tile)
			}
		}
	}
}

// FuzzConvert requires an error, and no panic, for blocks that format 1 cannot have written.
func FuzzConvert(f *testing.F) {
	_, _, err := storage.OpenDirectory(loadDisk(f, "n1"), storage.Identity{ClusterID: "city", NodeName: "n1"}, storage.Options{
		IsSynchronous: true,
		ConvertFormat1: func(blocks [][]byte) ([][]byte, error) {
			f.Add(bytes.Join(blocks[:20], nil))
			return nil, nil
		},
	}, nil)
	requireNoError(f, err)
	f.Fuzz(func(t *testing.T, block []byte) {
		converted, _ := migration.Convert([][]byte{block})
		for _, block := range converted {
			visitEntries(t, block, func(entry *stored.Entry) {
				requireNoError(t, migration.New(migration.Options{Clock: new(timer.Clock)}).Replay(entry))
			})
		}
	})
}
