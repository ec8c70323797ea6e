package verify

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/workload"
)

// The faults in this file are an operator's mistakes with files, directories and --bootstrap.

// trialRestartCount raises the trial cluster's epochs above those with which the real one begins.
const trialRestartCount = 6

// startStrayMachines starts three machines with --bootstrap and a file that was never applied, which gives them both
// tiles of an overlap. Clients call them meanwhile. Half of the time, an emptied machine of the cluster gets that file too.
func (i *injector) startStrayMachines(ctx context.Context, current *injection) error {
	tiles := workload.Choose(current.random, i.topology.Overlaps).Tiles
	file, strays, err := i.createStrayFile(tiles[:])
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp(i.directory, "stray-")
	if err != nil {
		return err
	}
	path, err := writeTopology(directory, file)
	if err != nil {
		return err
	}
	cluster, err := localcluster.New(i.options.newClusterOptions(path, directory))
	if err != nil {
		return err
	}
	defer cluster.Close()
	if err := i.startNodes(ctx, cluster.Nodes()[:len(strays)], false); err != nil {
		return err
	}
	defer startTask(context.WithoutCancel(ctx), func(ctx context.Context) { i.workload.CallNodes(ctx, strays, tiles[:]) })()
	if current.random.IntN(2) == 0 {
		i.sustainFault(ctx, current, minFailoverDuration, maxFailoverDuration)
		return nil
	}
	return i.replaceDirectories(ctx, current, func(machine localcluster.Group) error {
		// These nodes can join the cluster, so the fault is certain at no time.
		defer workload.Sleep(ctx, minFailoverDuration)
		return i.startNodes(ctx, machine, false, "--bootstrap", "--topology", path)
	})
}

// createStrayFile returns a next generation that begins with three new nodes, which hold the first placement of tiles.
func (i *injector) createStrayFile(tiles []string) (file *model.File, strays []model.Node, err error) {
	getName := func(index int) string { return fmt.Sprint("stray-", index%replicaCount) }
	for index := range replicaCount {
		node := model.Node{Name: getName(index), Machine: getName(index), Backups: []string{getName(index + 1), getName(index + 2)}}
		node.Site = i.options.getSiteName(index)
		if node.PeerAddress, node.ClientAddress, err = i.builder.ports.AllocateNodeAddresses(node.Name); err != nil {
			return nil, nil, err
		}
		strays = append(strays, node)
	}
	file = i.mergeTopology()
	file.Generation, file.Nodes, file.Tiles = file.Generation+1, slices.Concat(strays, file.Nodes), slices.Clone(file.Tiles)
	for index, tile := range file.Tiles {
		if slices.Contains(tiles, tile.Name) {
			file.Tiles[index].Node = getName(index)
		}
	}
	return file, strays, nil
}

// replaceDirectories wipes a machine, lets runNodes run its nodes, and then restarts them in the ordinary way.
func (i *injector) replaceDirectories(ctx context.Context, current *injection, runNodes func(localcluster.Group) error) error {
	if err := i.prepareDiskLoss(ctx, current); err != nil {
		return err
	}
	machine := i.chooseFirstMachine(current)
	current.Down, current.DiskLost = machine.Names(), machine.Names()
	if err := machine.Wipe(); err != nil {
		return err
	}
	if err := runNodes(machine); err != nil {
		return err
	}
	machine.Kill()
	return i.startNodes(ctx, machine, true)
}

// startOnForeignDirectories runs a machine on the directories of the trial cluster, and then empties them.
func (i *injector) startOnForeignDirectories(ctx context.Context, current *injection) error {
	return i.replaceDirectories(ctx, current, func(machine localcluster.Group) error {
		current.Foreign = machine.Names()
		i.workload.SetForeign(current.Foreign, true)
		defer i.workload.SetForeign(current.Foreign, false)
		for _, node := range machine {
			if err := os.CopyFS(node.DataDirectory(), os.DirFS(i.trial.Node(node.Name()).DataDirectory())); err != nil {
				return err
			}
		}
		if err := i.startNodes(ctx, machine, false); err != nil {
			i.options.Logger.Info("a node refused the directory of another cluster", "error", err)
		}
		i.sustainFault(ctx, current, minFailoverDuration, maxFailoverDuration)
		return machine.Wipe()
	})
}

// runTrial creates another cluster from the same file, writes to each of its tiles and kills it. The history lacks those
// writes, so the checker reports any that the real cluster shows.
func runTrial(ctx context.Context, options localcluster.Options, file *model.File, keyPrefix string) (*localcluster.Cluster, error) {
	options.DataDirectory, options.NodeFlags = filepath.Join(options.DataDirectory, "trial"), nil
	trial, err := localcluster.Start(ctx, options)
	if err != nil {
		return nil, err
	}
	defer trial.Close()
	for range trialRestartCount {
		trial.Nodes().Kill()
		if err := trial.Nodes().Restart(ctx); err != nil {
			return nil, err
		}
	}
	store, err := connectClient(ctx, trial)
	if err != nil {
		return nil, err
	}
	defer store.Close()
	for _, overlap := range file.Overlaps {
		for _, tile := range overlap.Tiles {
			_, writeErr := store.Write(ctx, tile, client.Put(overlap.Strips[0].Name, "note", keyPrefix+"-trial", client.Text(tile)))
			err = errors.Join(err, writeErr)
		}
	}
	return trial, err
}
