package scenario

import (
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

// A refused read creates an empty log on a before the cluster exists. If a checkpoint stored that, the directory would keep the disk ID 0
// of format 2, and would look wiped until it holds an epoch. The one real disk loss would then count as a second.
func TestCheckpointBeforeCreationDoesNotMakeADiskLookWiped(t *testing.T) {
	s := uncheckedScenario{newScenario(t, makeGroupFile(1, "zab", "first@z"), 1, nil)}
	early := s.GetNode("a")
	early.Start()
	s.RunFor(100 * time.Millisecond)
	read := &node.ReadTileRequest{Tile: early.Local.TilesByName["first"], Done: func(node.TileResult, error) {}}
	early.Submit(func(stateMachine *node.Node) { stateMachine.ReadTile(read) })
	early.Submit((*node.Node).RequestCheckpoint)
	s.RunFor(100 * time.Millisecond)
	early.Crash()

	withheld := intercept[wire.Append](s.scenario, nil, early)
	s.StartAll()
	s.waitUntil("a controller", func() bool { return s.GetController() != nil })
	s.RunFor(100 * time.Millisecond)
	early.Crash()
	s.GetNode("z").Machine.Wipe()
	s.remove(withheld)
	s.startAndSettle("za")
	s.requireRedundancy()
}
