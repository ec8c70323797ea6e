package verify

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/workload"
)

const (
	// maxDownDuration exceeds the commit timeout and the watch's silence deadline.
	maxDownDuration = 2 * time.Second
	// maxRestartDelay is for faults whose effect does not depend on how long the nodes stay down.
	maxRestartDelay = 300 * time.Millisecond
	// minOutageDuration is just below the 5 s after which an owner excludes a backup, and maxOutageDuration
	// above the time that the checker allows for that.
	minOutageDuration = 4500 * time.Millisecond
	maxOutageDuration = 8500 * time.Millisecond
	// interruptedRecoveryShare of the restarts are not waited for, so that the next fault interrupts a recovery.
	interruptedRecoveryShare = 0.3

	degradedLossProbability = 0.02
	degradedPauseDuration   = 500 * time.Millisecond
	degradedPausePeriod     = 20 * time.Second
)

// chooseNodes returns one node, two nodes or one machine.
func (i *injector) chooseNodes(random *rand.Rand) localcluster.Group {
	if count := random.IntN(3); count > 0 {
		return shuffle(random, i.cluster.Nodes())[:count]
	}
	return i.cluster.Machine(workload.Choose(random, i.cluster.MachineNames()))
}

// chooseFirstMachine returns a machine of the first generation, which no later one removes.
func (i *injector) chooseFirstMachine(current *injection) localcluster.Group {
	return i.cluster.Machine(fmt.Sprint("m", current.random.IntN(i.options.MachineCount)))
}

func (i *injector) killNodes(ctx context.Context, current *injection) error {
	return i.crashNodes(ctx, current, i.chooseNodes(current.random), 0, maxDownDuration, nil)
}

func (i *injector) killAllNodes(ctx context.Context, current *injection) error {
	return i.crashNodes(ctx, current, i.cluster.Nodes(), 0, maxRestartDelay, nil)
}

func (i *injector) pauseNodes(ctx context.Context, current *injection) error {
	return i.failNodesFor(ctx, current, localcluster.FaultFreeze, i.chooseNodes(current.random), 0, maxDownDuration)
}

func (i *injector) pausePeriodically(ctx context.Context, random *rand.Rand, node *localcluster.Node) {
	pause := faultType{name: faultDegraded, inject: func(i *injector, ctx context.Context, current *injection) error {
		return i.failNodesFor(ctx, current, localcluster.FaultFreeze, localcluster.Group{node}, degradedPauseDuration, degradedPauseDuration)
	}}
	for delay := chooseDuration(random, 0, degradedPausePeriod); workload.Sleep(ctx, delay); {
		if i.processMutex.TryRLock() {
			// A pause cannot fail.
			_ = i.injectFault(ctx, random, pause)
			i.processMutex.RUnlock()
		}
		delay = chooseDuration(random, degradedPausePeriod/2, degradedPausePeriod*3/2) - degradedPauseDuration
	}
}

// crashNodes kills nodes, applies damage to their disks unless it is nil, and starts them again.
func (i *injector) crashNodes(ctx context.Context, current *injection, nodes localcluster.Group,
	minDuration, maxDuration time.Duration, damage func() error,
) error {
	if err := i.cluster.Nodes().CheckRunning(); err != nil {
		return fmt.Errorf("a node exited by itself: %w", err)
	}
	current.Down = nodes.Names()
	nodes.Kill()
	if damage != nil {
		current.DiskLost = current.Down
		if err := damage(); err != nil {
			return err
		}
	}
	i.sustainFault(ctx, current, minDuration, maxDuration)
	var flags []string
	if current.random.IntN(2) == 0 {
		// The flag must change nothing once a node has started, even if it has since lost its disk.
		flags = []string{"--bootstrap"}
	}
	return i.startNodes(ctx, nodes, current.random.Float64() >= interruptedRecoveryShare, flags...)
}

// startNodes starts nodes even if ctx has ended. The end of ctx only ends the wait for their recovery.
func (i *injector) startNodes(ctx context.Context, nodes localcluster.Group, waitUntilReady bool, flags ...string) error {
	startContext, cancel := i.newHealContext(ctx)
	defer cancel()
	if err := nodes.Start(startContext, flags...); err != nil || !waitUntilReady {
		return err
	}
	defer context.AfterFunc(ctx, cancel)()
	if err := nodes.WaitUntilReady(startContext); ctx.Err() == nil {
		return err
	}
	return nil
}

// restartSequentially stops each node gracefully and waits for it to recover before it stops the next.
func (i *injector) restartSequentially(ctx context.Context, current *injection) error {
	if _, repeated := i.injectedNames.Load(current.Name); !repeated {
		// Each cut would delay the next node's recovery, and leave a short run no time for other faults.
		i.networkMutex.Lock()
		defer i.networkMutex.Unlock()
	}
	for _, node := range shuffle(current.random, i.cluster.Nodes()) {
		// The next node waits for this one even after ctx has ended, as an operator would.
		err := i.injectStep(ctx, current, func(step *injection) error {
			return i.restartGracefully(context.WithoutCancel(ctx), step, localcluster.Group{node}, 0)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// restartGracefully stops nodes with SIGTERM, starts them again after up to maxDuration, and waits until they are ready.
func (i *injector) restartGracefully(ctx context.Context, current *injection, nodes localcluster.Group, maxDuration time.Duration) error {
	if err := nodes.CheckRunning(); err != nil {
		return fmt.Errorf("a node exited by itself: %w", err)
	}
	if err := i.failNodesFor(ctx, current, localcluster.FaultStop, nodes, 0, maxDuration); err != nil {
		return err
	}
	return i.startNodes(ctx, nodes, true)
}

func writeTopology(directory string, file *model.File) (path string, err error) {
	whole := file.Merge(file.Dispatch)
	whole.Dispatch = nil
	encoded, err := json.MarshalIndent(whole, "", " ")
	if err != nil {
		return "", fmt.Errorf("encode the topology: %w", err)
	}
	path = filepath.Join(directory, fmt.Sprintf("topology-%d.json", file.Generation))
	return path, os.WriteFile(path, encoded, 0o600)
}
