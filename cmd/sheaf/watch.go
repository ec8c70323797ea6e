package main

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
)

func init() { commandConstructors = append(commandConstructors, newWatchCommand) }

func newWatchCommand() *cobra.Command {
	var flags clientFlags
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "watch TILE [OVERLAP...]",
		Short: "Follow the status and the changed cells of a tile's overlaps",
		Long: "Follow the status and the changed cells of a tile's overlaps, all by default, until interrupted.\n\n" +
			"The command follows the tile to a new owner, and reconnects. Heartbeats appear only with --json.",
		Example:           "  sheaf watch central west-central",
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: flags.completeArguments(listTileNames),
		RunE: func(command *cobra.Command, arguments []string) error {
			timeoutMs, err := convertTimeout(timeout)
			if err != nil {
				return err
			}
			config, err := flags.buildConfig()
			if err != nil {
				return err
			}
			config.RetryTimeout = 0 // The default keeps a silent stream longer, which spares an overloaded node the snapshots.
			ctx, output := command.Context(), command.OutOrStdout()
			store, err := connectWithHint(ctx, config)
			if err != nil {
				return err
			}
			defer store.Close()
			printEvent := newWatchPrinter(output)
			if flags.printsJSON {
				printEvent = func(event *sheafv1.WatchEvent) error { return printMessageJSON(output, event) }
			}
			err = store.Watch(ctx, &sheafv1.WatchRequest{Tile: arguments[0], Overlaps: arguments[1:], TimeoutMs: timeoutMs}, printEvent)
			if ctx.Err() != nil {
				return nil
			}
			return err
		},
	}
	flags.register(command)
	command.Flags().DurationVar(&timeout, "timeout", 100*time.Millisecond, "time to wait for agreement before an overlap is unsettled")
	return command
}

// newWatchPrinter returns a function that prints each event that has cells or changes a status.
func newWatchPrinter(output io.Writer) func(*sheafv1.WatchEvent) error {
	type state struct {
		status sheafv1.OverlapStatus
		reason sheafv1.UnsettledReason
	}
	states := map[string]state{}
	return func(event *sheafv1.WatchEvent) error {
		current := state{event.Status, event.Reason}
		if !event.Snapshot && len(event.Cells) == 0 && states[event.Overlap] == current {
			return nil
		}
		states[event.Overlap] = current
		heading := []string{time.Now().Format("15:04:05.000"), event.Overlap, formatOverlapOutcome(event)}
		if event.Snapshot && len(event.Cells) == 1 {
			heading = append(heading, "snapshot of 1 cell")
		} else if event.Snapshot {
			heading = append(heading, fmt.Sprintf("snapshot of %d cells", len(event.Cells)))
		}
		if err := printRows(output, [][]string{heading}); err != nil {
			return err
		}
		sortCells(event.Cells)
		var rows [][]string
		for _, cell := range event.Cells {
			row := []string{"", cell.Strip, cell.Field, cell.Key, formatSiblingValue(cell), formatWriteVersion(cell.Version)}
			if cell.Version == nil {
				row[4] = "purged"
			}
			if len(cell.Conflicts) > 0 {
				row = append(row, "conflicts: "+formatConflicts(cell))
			}
			rows = append(rows, row)
		}
		return printRows(output, rows)
	}
}
