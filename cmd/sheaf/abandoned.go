package main

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/spf13/cobra"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/core/abandonment"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

func init() { commandConstructors = append(commandConstructors, newAbandonedCommand) }

func newAbandonedCommand() *cobra.Command {
	var printsJSON bool
	command := &cobra.Command{
		Use:   "abandoned FILE",
		Short: "Print the cells of the logs that a node has set aside after a forced removal",
		Long: "Print the cells of the logs that a node has set aside after 'sheaf topology apply --abandon-writes', in their tile's\n" +
			"coordinates. Each acknowledged write is in the files of at least two replicas, unless a later write has replaced it.\n" +
			"A file may also hold writes that were never acknowledged. It needs no cluster, and 'sheaf status' lists the files.",
		Args: checkArgumentCount(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			file, err := os.Open(arguments[0])
			if err != nil {
				return err
			}
			defer file.Close()
			tiles, err := abandonment.ReadFile(bufio.NewReader(file))
			if err != nil {
				return fmt.Errorf("%s: %w", arguments[0], err)
			}
			return printAbandonedTiles(command.OutOrStdout(), tiles, printsJSON)
		},
	}
	command.Flags().BoolVar(&printsJSON, "json", false, "print one line of JSON for each tile")
	return command
}

func printAbandonedTiles(output io.Writer, tiles []abandonment.Tile, printsJSON bool) error {
	var cells []*sheafv1.Cell
	tileNames := map[*sheafv1.Cell]string{}
	for _, tile := range tiles {
		message := &sheafv1.AbandonedTile{Tile: tile.Name}
		for _, stored := range tile.Cells {
			converted := convertAbandonedCell(stored)
			message.Cells, tileNames[converted] = append(message.Cells, converted), tile.Name
		}
		cells = append(cells, message.Cells...)
		if !printsJSON {
			continue
		}
		if err := printMessageJSON(output, message); err != nil {
			return err
		}
	}
	if printsJSON {
		return nil
	}
	return printCells(output, cells, "TILE", func(c *sheafv1.Cell) string { return tileNames[c] })
}

func convertAbandonedCell(stored abandonment.Cell) *sheafv1.Cell {
	shown := convertSibling(stored.Siblings[0])
	converted := &sheafv1.Cell{
		Strip: stored.Strip, Field: stored.Field, Key: stored.Key, Value: shown.Value, Version: shown.Version, Deleted: shown.Deleted,
		Expired: shown.Expired, ObservedAtMs: shown.ObservedAtMs,
	}
	for _, sibling := range stored.Siblings[1:] {
		converted.Conflicts = append(converted.Conflicts, convertSibling(sibling))
	}
	return converted
}

func convertSibling(sibling cell.Sibling) *sheafv1.Conflict {
	converted := &sheafv1.Conflict{Version: &sheafv1.Version{Timestamp: sibling.Timestamp, Origin: sibling.Origin}}
	converted.Expired, converted.ObservedAtMs = sibling.IsExpired, sibling.ObservedAtMs
	switch sibling.Value.Kind {
	case cell.KindInteger:
		converted.Value = client.Integer(sibling.Value.Integer())
	case cell.KindNumber:
		converted.Value = client.Number(sibling.Value.Number())
	case cell.KindText:
		converted.Value = client.Text(sibling.Value.Text())
	default:
		converted.Deleted = true
	}
	return converted
}

// listAbandonmentRows returns the rows of a status that concern lost machines and the logs which they have set aside.
func listAbandonmentRows(status *sheafv1.GetClusterStatusResponse) (rows [][]string) {
	if machines := status.Controller.GetLostMachines(); len(machines) > 0 {
		rows = append(rows, []string{"declared lost", formatShortList(machines)})
	}
	var files, returnedNodes []string
	for _, node := range status.Nodes {
		for _, path := range node.AbandonedFiles {
			files = append(files, node.Node+":"+path)
		}
		returnedNodes = append(returnedNodes, node.ReturnedNodes...)
	}
	if len(files) > 0 {
		rows = append(rows, []string{"abandoned logs", formatShortList(files) + "; 'sheaf abandoned FILE' prints their cells"})
	}
	if names := slices.Compact(slices.Sorted(slices.Values(returnedNodes))); len(names) > 0 {
		rows = append(rows, []string{"removed nodes that run", fmt.Sprintf("%s; their data directories hold abandoned logs as %s*",
			formatShortList(names), abandonment.FilePrefix)})
	}
	return rows
}
