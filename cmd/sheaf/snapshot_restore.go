package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/restorer"
)

func init() {
	snapshotCommandConstructors = append(snapshotCommandConstructors, newSnapshotRestoreCommand)
}

const (
	// restoreWorkerCount tiles are loaded at once. Each holds one part of the snapshot in memory.
	restoreWorkerCount = 32
	// restoreProgressInterval spaces the progress within one stage.
	restoreProgressInterval = 250 * time.Millisecond
)

func newSnapshotRestoreCommand() *cobra.Command {
	var source *restorer.Source
	var replacedOrigins []uint64
	var keepsEarlier bool
	command := newControlCommand(&cobra.Command{
		Use:   "restore FILE",
		Short: "Load a snapshot into a newly created cluster, and wait until it is served",
		Long: "Load a snapshot into a running, newly created cluster that has no writes, and wait until every tile is served.\n" +
			"The cluster may have any machines, and needs the snapshot's fields, tiles and overlaps; see 'sheaf snapshot topology'.\n" +
			"It serves nothing until the restore is complete. If the command is interrupted, repeat it.\n" +
			"With credentials and the snapshot's cluster_id, it needs --replace or --keep-earlier, since old machines may return.",
		Example: "  sheaf snapshot restore city.snapshot --topology new.json --replace 5d1c0b7e9a3f2c48",
		Args:    checkArgumentCount(1),
	}, nil, func(run *controlRun) (string, error) {
		if len(replacedOrigins) == 0 && !keepsEarlier {
			if err := checkEarlierCluster(run, source); err != nil {
				return "", err
			}
		}
		options, err := selectReplacedClusters(source, replacedOrigins, keepsEarlier)
		if err != nil {
			return "", err
		}
		return restoreSnapshot(run, source, options)
	})
	command.Flags().Func("replace", "`IDENTITY` of a cluster whose nodes then stop serving; it must have the same credentials; repeatable",
		func(text string) error {
			origin, err := topology.ParseIdentity(text)
			replacedOrigins = append(replacedOrigins, origin)
			return err
		})
	command.Flags().BoolVar(&keepsEarlier, "keep-earlier", false, "stop no cluster that --replace does not name; its machines that run go on acknowledging writes")
	connectAndRestore := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		defer limitGarbage()()
		file, err := openSnapshot(arguments[0])
		if err != nil {
			return err
		}
		defer file.Close()
		if source, err = restorer.NewSource(file.Reader, file.state, file.outline); err != nil {
			return fmt.Errorf("%s: %w", arguments[0], err)
		}
		return connectAndRestore(command, arguments)
	}
	return command
}

// checkEarlierCluster refuses a restore that could replace the snapshot's cluster. One without credentials has only loopback
// addresses, and so no other machine that could return.
func checkEarlierCluster(run *controlRun, source *restorer.Source) error {
	if credentialsDirectory == "" || !source.HasIdentity() {
		return nil
	}
	target, err := run.store.GetTopologyOutline(run.ctx)
	if err != nil || target.ClusterId != source.Topology.File.ClusterID {
		return err
	}
	return fmt.Errorf("nothing was restored: machines of the snapshot's cluster that run or return would acknowledge writes which "+
		"this cluster never gets. Pass --replace %s to stop them, which needs that cluster's credentials, or --keep-earlier if they "+
		"are gone for good or this cluster is only a copy", topology.FormatIdentity(source.State.Origin))
}

// selectReplacedClusters returns the options that stop the named clusters. It refuses to guess whether one that the saved cluster had
// replaced must stay stopped, since an operator may have put it back into service.
func selectReplacedClusters(source *restorer.Source, namedOrigins []uint64, keepsEarlier bool) (options restorer.Options, _ error) {
	if len(namedOrigins) == 0 {
		return options, nil
	}
	otherOrigins := slices.Compact(slices.Sorted(slices.Values(namedOrigins)))
	var missingFlags []string
	// An origin can have several entries, with different addresses.
	visitedOrigins := map[uint64]bool{}
	for _, earlier := range source.ListEarlierClusters() {
		if visitedOrigins[earlier.Origin] {
			continue
		}
		visitedOrigins[earlier.Origin] = true
		if index := slices.Index(otherOrigins, earlier.Origin); index >= 0 {
			otherOrigins = slices.Delete(otherOrigins, index, index+1)
			options.EarlierReplacedOrigins = append(options.EarlierReplacedOrigins, earlier.Origin)
		} else {
			missingFlags = append(missingFlags, "--replace "+topology.FormatIdentity(earlier.Origin))
		}
	}
	switch {
	case len(otherOrigins) > 1:
		return options, fmt.Errorf("nothing was restored: --replace names %d clusters that the snapshot's had not replaced, expected at most 1", len(otherOrigins))
	case len(missingFlags) > 0 && !keepsEarlier:
		return options, fmt.Errorf("nothing was restored: the snapshot's cluster had replaced others, whose machines would acknowledge writes "+
			"if they return. Add %s to stop them too, or --keep-earlier if they are gone for good or in service again", strings.Join(missingFlags, " "))
	case len(otherOrigins) == 1:
		options.ReplacedOrigin = otherOrigins[0]
	default:
		options.ReplacedOrigin = options.EarlierReplacedOrigins[0]
	}
	return options, nil
}

// restoreSnapshot completes options, which is a result of selectReplacedClusters.
func restoreSnapshot(run *controlRun, source *restorer.Source, options restorer.Options) (summary string, err error) {
	var printedStage restorer.Stage
	var printedAt time.Time
	options.Attempt, options.Random, options.WorkerCount = rand.Uint64()|1, rand.Uint64(), restoreWorkerCount
	replacedOrigin := options.ReplacedOrigin
	options.OnProgress = func(progress restorer.Progress) {
		if progress.Stage != printedStage || time.Since(printedAt) >= restoreProgressInterval {
			printedStage, printedAt = progress.Stage, time.Now()
			run.handleProgress(&sheafv1.CommandProgress{Detail: describeRestoreProgress(progress)})
		}
	}
	result, err := restorer.Restore(run.ctx, restorer.NewRemoteCluster(run.store), source, options)
	if err != nil {
		return "", err
	}
	counts, verb := source.Reader.Counts, "restored"
	if result.WasRestored {
		verb = "an earlier command has restored"
	}
	summary = fmt.Sprintf("%s %d keys of cluster %s into %d tiles; this cluster's identity is %s", verb,
		counts.CellCount-counts.DeletedCellCount, topology.FormatIdentity(source.State.Origin), result.TileCount,
		topology.FormatIdentity(result.Origin))
	if replacedOrigin != 0 {
		summary += "; it replaces cluster " + topology.FormatIdentity(replacedOrigin)
	}
	if replacedOrigin != 0 && replacedOrigin != source.State.Origin {
		summary += ", which is not the snapshot's"
	}
	for _, origin := range options.EarlierReplacedOrigins {
		if origin != replacedOrigin {
			summary += ", and cluster " + topology.FormatIdentity(origin)
		}
	}
	if run.printsJSON {
		run.handleProgress(&sheafv1.CommandProgress{Complete: true, Detail: summary})
	}
	return summary, nil
}

func describeRestoreProgress(progress restorer.Progress) string {
	detail := fmt.Sprintf("%v tiles", progress.Stage)
	if progress.TileCount > 0 {
		detail += fmt.Sprintf(": %d of %d", progress.CompletedCount, progress.TileCount)
	}
	if progress.Detail != "" {
		detail += "; " + progress.Detail
	}
	return detail
}
