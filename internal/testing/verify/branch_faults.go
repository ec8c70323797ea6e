package verify

import (
	"context"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/workload"
)

// The faults in this file remove parts of the topology and add them again. The ring only grows, so they act on the
// branch: three further tiles on the same nodes, with a load and rules of their own.
//
//	branch-a ---- line, siding ---- branch-b ---- line, spur ---- branch-c (depot)

// maxBranchStepDuration is how long the branch may keep one shape within a fault.
const maxBranchStepDuration = time.Second

// branchParts is a set of the parts of the branch that a generation can omit.
type branchParts uint8

const (
	// partTile is branch-c. Without it, the spur is a private strip of branch-b.
	partTile branchParts = 1 << iota
	// partMembership is the share of branch-c in the line.
	partMembership
	partSiding
	partField
	allBranchParts = partTile | partMembership | partSiding | partField
)

// createBranch returns the branch without the omitted parts. The maps of branch-c differ for each value of joinCount.
func createBranch(ring *model.File, omitted branchParts, joinCount int64) *model.File {
	newStrip := func(name string, second model.Map) model.FileStrip {
		return model.FileStrip{Name: name, Maps: map[string][2]model.Map{"branch-position": {{}, second}}}
	}
	branch := &model.File{
		Nodes: ring.Nodes, Fields: []model.Field{{Name: "branch-position", Type: model.TypeInteger}},
		Tiles: []model.FileTile{{Name: "branch-a", Node: "n0"}, {Name: "branch-b", Node: "n1"}},
	}
	trunk := model.FileOverlap{Name: "branch-a-b", Tiles: [2]string{"branch-a", "branch-b"}}
	trunk.Strips = []model.FileStrip{newStrip("branch-line", model.Map{Scale: -1, Offset: maxOffset})}
	if omitted&partSiding == 0 {
		trunk.Strips = append(trunk.Strips, model.FileStrip{Name: "branch-siding"})
	}
	if omitted&partField == 0 {
		branch.Fields = append(branch.Fields, model.Field{Name: "branch-signal", Type: model.TypeInteger})
	}
	if branch.Overlaps = []model.FileOverlap{trunk}; omitted&partTile != 0 {
		branch.Tiles[1].PrivateStrips = []string{"branch-spur"}
		return branch
	}
	tip := model.FileOverlap{Name: "branch-b-c", Tiles: [2]string{"branch-b", "branch-c"}}
	tip.Strips = []model.FileStrip{newStrip("branch-spur", model.Map{Offset: maxOffset})}
	if omitted&partMembership == 0 {
		tip.Strips = append(tip.Strips, newStrip("branch-line", model.Map{Scale: -1, Offset: joinCount * maxOffset}))
	}
	branch.Tiles = append(branch.Tiles, model.FileTile{Name: "branch-c", Node: "n0", PrivateStrips: []string{"branch-depot"}})
	branch.Overlaps = append(branch.Overlaps, tip)
	return branch
}

// branchState is the latest generation of the branch. Its file is nil until a fault has added the branch.
type branchState struct {
	file                   *model.File
	omitted                branchParts
	changeCount, joinCount int64
}

// mergeTopology returns the file of the whole cluster.
func (i *injector) mergeTopology() *model.File {
	merged := i.topology.Merge(i.branch.file)
	merged.Generation += uint64(i.branch.changeCount)
	return merged
}

// removeWriter removes branch-c, or takes it off the line, while it writes.
func (i *injector) removeWriter(ctx context.Context, current *injection) error {
	return i.changeBranch(ctx, current, 0, workload.Choose(current.random, []branchParts{partTile, partMembership}))
}

// reuseNames removes some parts of the branch and adds them again.
func (i *injector) reuseNames(ctx context.Context, current *injection) error {
	omitted := branchParts(current.random.IntN(int(allBranchParts)+1)) | workload.Choose(current.random, []branchParts{partTile, partSiding, partField})
	return i.changeBranch(ctx, current, 0, omitted, 0)
}

// changeBranch applies a generation for each set of omitted parts. A machine fails during a third of them.
func (i *injector) changeBranch(ctx context.Context, current *injection, steps ...branchParts) error {
	for _, omitted := range steps {
		if i.branch.file != nil && omitted == i.branch.omitted {
			continue
		}
		err := i.injectStep(ctx, current, func(step *injection) error {
			if step.random.IntN(3) > 0 || i.options.MachineCount < replicaCount {
				return i.applyBranch(ctx, step, omitted)
			}
			return i.failMachineDuring(ctx, step, maxApplyDuration, func(context.Context) error { return i.applyBranch(ctx, step, omitted) })
		})
		if err != nil {
			return err
		}
		// Names that return at once find their old cells still stored.
		if omitted == 0 || current.random.IntN(2) == 0 {
			workload.Sleep(ctx, chooseDuration(current.random, 0, maxBranchStepDuration))
		}
	}
	return nil
}

func (i *injector) applyBranch(ctx context.Context, step *injection, omitted branchParts) error {
	b := &i.branch
	if b.changeCount++; b.omitted&(partTile|partMembership) != 0 {
		b.joinCount++
	}
	b.file, b.omitted = createBranch(i.topology, omitted, b.joinCount), omitted
	step.Branch, step.start = b.file, i.history.Now()
	next, err := model.New(b.file)
	if err != nil {
		return err
	}
	if err := i.installTopology(); err != nil {
		return err
	}
	clients := i.load.branch
	clients.IsChanging.Store(true)
	defer clients.IsChanging.Store(false)
	defer clients.Model.Store(next)
	err = i.applyTopology(ctx, nil)
	step.IsUnconfirmed = err != nil
	return err
}
