package verify

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/workload"
)

// prepareDiskLoss waits until one more machine may lose its disk, and notes that it is about to.
func (i *injector) prepareDiskLoss(ctx context.Context, current *injection) (err error) {
	if i.redundancyUnknown {
		err = i.waitUntilRedundant(ctx)
	}
	i.redundancyUnknown, current.start = true, i.history.Now()
	return err
}

// waitForRedundancy delays the start of current until redundancy is restored.
func (i *injector) waitForRedundancy(ctx context.Context, current *injection) error {
	defer func() { current.start = i.history.Now() }()
	return i.waitUntilRedundant(ctx)
}

func (i *injector) waitUntilRedundant(ctx context.Context) error {
	ctx, cancel := i.newHealContext(ctx)
	defer cancel()
	if err := i.workload.WaitUntilRedundant(ctx, false); err != nil {
		return fmt.Errorf("redundancy was not restored within %v: %w", i.options.HealTimeout, err)
	}
	return nil
}

func (i *injector) damageDisks(ctx context.Context, current *injection, nodes localcluster.Group, damage func() error) error {
	if err := i.prepareDiskLoss(ctx, current); err != nil {
		return err
	}
	return i.crashNodes(ctx, current, nodes, 0, maxRestartDelay, damage)
}

func (i *injector) wipeMachine(ctx context.Context, current *injection) error {
	machine := i.cluster.Machine(workload.Choose(current.random, i.cluster.MachineNames()))
	return i.damageDisks(ctx, current, machine, machine.Wipe)
}

// wipeBehindPartition wipes an owner while its tile's replicas are cut off from the other nodes. The tile recovers
// its log, but not from its neighbours what it had learned and returned.
func (i *injector) wipeBehindPartition(ctx context.Context, current *injection) error {
	if err := i.prepareDiskLoss(ctx, current); err != nil {
		return err
	}
	i.networkMutex.Lock()
	defer i.networkMutex.Unlock()
	current.start = i.history.Now()
	owner, backups := i.workload.FindOwner(i.chooseTile(current))
	nodes := i.findNodes(owner)
	return i.damageBehindCuts(ctx, current, addReverseCut(i.separateNodes(append(backups, owner))), nodes, nodes.Wipe)
}

// damageBehindCuts applies cuts, restarts nodes after damage has killed them, and keeps the cuts for a while.
func (i *injector) damageBehindCuts(ctx context.Context, current *injection, cuts []history.Cut, nodes localcluster.Group, damage func() error) error {
	defer i.applyCuts(current, cuts)()
	current.From = i.history.Now()
	err := i.injectStep(ctx, current, func(restart *injection) error {
		restart.Down, restart.DiskLost = nodes.Names(), nodes.Names()
		if err := damage(); err != nil {
			return err
		}
		// The nodes may not be ready until the cuts end.
		return i.startNodes(ctx, nodes, false)
	})
	workload.Sleep(ctx, chooseDuration(current.random, time.Second, maxCutDuration))
	current.Until = i.history.Now()
	return err
}

// replaceMachineAfterOutage keeps a machine down until owners have stopped counting it as a backup, crashes
// other nodes meanwhile, and brings it back, half of the time with an empty disk.
func (i *injector) replaceMachineAfterOutage(ctx context.Context, current *injection) error {
	if err := i.prepareDiskLoss(ctx, current); err != nil {
		return err
	}
	names := shuffle(current.random, i.cluster.MachineNames())
	machine, other := i.cluster.Machine(names[0]), i.cluster.Machine(names[1])
	current.Down = machine.Names()
	machine.Kill()
	i.sustainFault(ctx, current, minOutageDuration, maxOutageDuration)
	err := i.injectStep(ctx, current, func(crash *injection) error {
		crash.Down = other.Names()
		other.Kill()
		// These nodes may need the first machine to recover.
		return i.startNodes(ctx, other, false)
	})
	if err != nil {
		return err
	}
	workload.Sleep(ctx, chooseDuration(current.random, 0, maxFailoverDuration))
	current.Until = i.history.Now()
	if current.random.IntN(2) == 0 {
		current.DiskLost = current.Down
		if err := machine.Wipe(); err != nil {
			return err
		}
	}
	return i.startNodes(ctx, machine, true)
}

// rollBackMachine restores a copy from a moment ago or, if the machine was saved before, often that older one.
func (i *injector) rollBackMachine(ctx context.Context, current *injection) error {
	name := workload.Choose(current.random, i.cluster.MachineNames())
	machine := i.cluster.Machine(name)
	if !slices.Contains(i.savedMachines, name) || current.random.IntN(3) == 0 {
		if err := machine.Save(); err != nil {
			return err
		}
		i.savedMachines = append(i.savedMachines, name)
		workload.Sleep(ctx, chooseDuration(current.random, 0, time.Second))
	}
	return i.damageDisks(ctx, current, machine, machine.RollBack)
}

func (i *injector) corruptFile(ctx context.Context, current *injection) error {
	node := workload.Choose(current.random, i.cluster.Nodes())
	return i.damageDisks(ctx, current, localcluster.Group{node}, func() error { return damageFile(current.random, node.DataDirectory()) })
}

// damageFile flips one bit of, or truncates, a random file under directory. It ignores trailing zeros, which
// may be preallocated space.
func damageFile(random *rand.Rand, directory string) error {
	var paths []string
	err := filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			paths = append(paths, path)
		}
		return err
	})
	if err != nil {
		return err
	}
	for _, path := range shuffle(random, paths) {
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		usedSize := len(bytes.TrimRight(content, "\x00"))
		if usedSize == 0 {
			continue
		}
		offset := random.IntN(usedSize)
		if random.IntN(3) == 0 {
			return os.Truncate(path, int64(offset))
		}
		content[offset] ^= 1 << random.IntN(8)
		return os.WriteFile(path, content, 0o600)
	}
	// The node has not written anything since an earlier fault emptied its directory.
	return nil
}
