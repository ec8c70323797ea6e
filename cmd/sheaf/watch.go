package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

func init() { commandConstructors = append(commandConstructors, newWatchCommand) }

func newWatchCommand() *cobra.Command {
	var flags clientFlags
	var timeout time.Duration
	request := new(sheafv1.WatchRequest)
	command := &cobra.Command{
		Use:   "watch (TILE [OVERLAP...] | --tiles LIST | --strips LIST)",
		Short: "Follow the status and the changed cells of a tile's overlaps",
		Long: "Follow the status and the changed cells of a tile's overlaps, all by default, until interrupted.\n\n" +
			"With --tiles or --strips, follow a district in one stream: each overlap once, and each private or wide strip by itself.\n" +
			"--strips alone selects all tiles that have them.\n\n" +
			"The command follows the tile to a new owner, and reconnects. Heartbeats appear only with --json.",
		Example:           "  sheaf watch central west-central\n  sheaf watch --strips line-a",
		ValidArgsFunction: flags.completeArguments(listTileNames),
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) > 0 {
				request.Tile, request.Overlaps = arguments[0], arguments[1:]
			} else if len(request.Tiles)+len(request.Strips) == 0 {
				return fmt.Errorf("the number of arguments is 0, expected: %s", command.UseLine())
			}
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
			request.TimeoutMs = timeoutMs
			if request.Tile == "" && len(request.Tiles) == 0 {
				request.Tiles, err = findTilesOfStrips(ctx, store, request.Strips)
			}
			if err == nil {
				err = store.Watch(ctx, request, printEvent)
			}
			if ctx.Err() != nil {
				return nil
			}
			return err
		},
	}
	flags.register(command)
	command.Flags().DurationVar(&timeout, "timeout", 100*time.Millisecond, "time to wait for agreement before an overlap is unsettled")
	command.Flags().StringSliceVar(&request.Tiles, "tiles", nil, "comma-separated tiles of a district")
	command.Flags().StringSliceVar(&request.Strips, "strips", nil, "comma-separated strips to which the district is limited")
	return command
}

// findTilesOfStrips returns the tiles that have any of strips, in the order of the cluster's topology.
func findTilesOfStrips(ctx context.Context, store *client.Client, strips []string) (tiles []string, _ error) {
	response, err := store.GetTopologyFileAllowingStale(ctx)
	if err != nil {
		return nil, err
	}
	file, err := topology.Parse(response.File)
	if err != nil {
		return nil, err
	}
	isSelected, hasStrip := func(strip string) bool { return slices.Contains(strips, strip) }, map[string]bool{}
	for _, overlap := range file.Overlaps {
		if slices.ContainsFunc(overlap.Strips, func(strip topology.StripSpec) bool { return isSelected(strip.Name) }) {
			hasStrip[overlap.Tiles[0]], hasStrip[overlap.Tiles[1]] = true, true
		}
	}
	for _, tile := range file.Tiles {
		if hasStrip[tile.Name] || slices.ContainsFunc(tile.PrivateStrips, isSelected) {
			tiles = append(tiles, tile.Name)
		}
	}
	if len(tiles) == 0 {
		return nil, fmt.Errorf("no tile has the strip %q", strips[0])
	}
	return tiles, nil
}

// describeSubject returns what an event is about.
func describeSubject(event *sheafv1.WatchEvent) string {
	switch {
	case event.Strip != "":
		return "strip " + event.Strip + " at " + event.Tile
	case event.Overlap == "":
		return "tile " + event.Tile
	case event.Tile != "":
		return event.Overlap + " at " + event.Tile
	default:
		return event.Overlap
	}
}

// formatEventOutcome leaves out the version of a private strip, which has none.
func formatEventOutcome(event *sheafv1.WatchEvent) string {
	if event.Strip != "" && event.SourceOverlap == "" && event.Status == sheafv1.OverlapStatus_OVERLAP_STATUS_AGREED {
		return "settled"
	}
	return formatOverlapOutcome(event)
}

// newWatchPrinter returns a function that prints each event that has cells or changes a status.
func newWatchPrinter(output io.Writer) func(*sheafv1.WatchEvent) error {
	type state struct {
		status sheafv1.OverlapStatus
		reason sheafv1.UnsettledReason
	}
	states := map[string]state{}
	return func(event *sheafv1.WatchEvent) error {
		subject, current := describeSubject(event), state{event.Status, event.Reason}
		if !event.Snapshot && len(event.Cells) == 0 && states[subject] == current {
			return nil
		}
		states[subject] = current
		heading := []string{time.Now().Format("15:04:05.000"), subject, formatEventOutcome(event)}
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
