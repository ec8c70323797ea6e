package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
)

func isNodeHealthy(node *sheafv1.GetNodeStatusResponse) bool {
	return node.State == sheafv1.NodeState_NODE_STATE_READY && node.RedundancyRestored && node.Detail == "" &&
		len(node.AbandonedFiles)+len(node.ReturnedNodes) == 0 && node.CredentialsProblem == ""
}

func printClusterStatus(output io.Writer, status *sheafv1.GetClusterStatusResponse) error {
	energy := formatResidual(&status.Energy)
	if status.UnknownResidualCount > 0 {
		energy = fmt.Sprintf("at least %s (%d residuals unknown)", energy, status.UnknownResidualCount)
	} else if status.UnsettledOverlapCount > 0 {
		energy = fmt.Sprintf("at least %s (%d residuals estimated)", energy, status.UnsettledOverlapCount)
	}
	rows := [][]string{
		{"settled", formatYesNo(status.Settled)},
		{"overlaps agreed", fmt.Sprintf("%d of %d", status.OverlapCount-status.UnsettledOverlapCount, status.OverlapCount)},
		{"energy", energy},
		{"nodes that answered", fmt.Sprintf("%d of %d", int(status.NodeCount)-len(status.UnreachableNodes), status.NodeCount)},
	}
	isRefusing := func(node string) bool { return slices.Contains(status.RefusingNodes, node) }
	if silentNodes := slices.DeleteFunc(slices.Clone(status.UnreachableNodes), isRefusing); len(silentNodes) > 0 {
		rows = append(rows, []string{"no answer from", strings.Join(silentNodes, ", ")})
	}
	if len(status.RefusingNodes) > 0 {
		rows = append(rows, []string{"token refused by", strings.Join(status.RefusingNodes, ", ")})
	}
	if len(status.VacantNodes) > 0 {
		rows = append(rows, []string{"of those, without replicas", strings.Join(status.VacantNodes, ", ")})
	}
	if reasons := status.Controller.GetUnhealthyNodes(); len(reasons) > 0 {
		nodes := mapToStrings(slices.Sorted(maps.Keys(reasons)), func(node string) string { return fmt.Sprintf("%s (%s)", node, reasons[node]) })
		rows = append(rows, []string{"unhealthy nodes", formatShortList(nodes)})
	}
	rows = append(rows, []string{"tiles with an owner", fmt.Sprintf("%d of %d", int(status.TileCount)-len(status.OwnerlessTiles), status.TileCount)})
	if len(status.OwnerlessTiles) > 0 {
		rows = append(rows, []string{"no owner for", formatShortList(status.OwnerlessTiles)})
	}
	if len(status.MovedTiles) > 0 {
		moves := mapToStrings(status.MovedTiles, func(owner *sheafv1.TileOwner) string { return owner.Tile + " on " + owner.Node })
		rows = append(rows, []string{"not on the preferred node", formatShortList(moves)})
	}
	rows = append(rows, []string{"failovers, handovers", fmt.Sprintf("%d, %d", status.FailoverCount, status.HandoverCount)})
	rows = append(rows, []string{"redundancy restored", formatRedundancy(status)})
	if status.Identity != "" {
		rows = append(rows, []string{"identity", status.Identity})
	}
	rows = slices.Concat(rows, listSiteRows(status), listControllerRows(status), listVersionRows(status), listAbandonmentRows(status))
	rows = append(rows, listCredentialsRows(status)...)
	if err := printRows(output, rows); err != nil {
		return err
	}
	if err := printActivities(output, status.Controller.GetActivities()); err != nil {
		return err
	}
	if !status.Settled && len(status.WorstOverlaps) > 0 {
		fmt.Fprintln(output)
		if err := printOverlapStates(output, "WORST OVERLAPS", status.WorstOverlaps); err != nil {
			return err
		}
	}
	if len(status.Nodes) == 0 {
		return nil
	}
	if err := printNodeStatuses(output, status.Nodes); err != nil {
		return err
	}
	return printWaitingTiles(output, status.Nodes)
}

func formatRedundancy(status *sheafv1.GetClusterStatusResponse) string {
	if status.RedundancyRestored && status.MachineCount == 2 {
		return "data only (warning: with 2 machines no tile can fail over; add a third)"
	}
	return formatYesNo(status.RedundancyRestored)
}

func listControllerRows(status *sheafv1.GetClusterStatusResponse) [][]string {
	controller := status.Controller
	if controller == nil {
		return nil // The nodes are of an earlier release.
	}
	generation := fmt.Sprintf("generation %d, revision %d", controller.Generation, controller.Revision)
	if status.LowestGeneration < controller.Generation {
		generation += fmt.Sprintf("; some nodes still run generation %d", status.LowestGeneration)
	}
	var description string
	switch {
	case controller.Node == "":
		description = fmt.Sprintf("none: it needs two of %s; until then nothing is repaired, moved or applied", strings.Join(controller.Replicas, ", "))
	case len(controller.Activities) == 0:
		description = fmt.Sprintf("%s, idle (%d moves so far)", controller.Node, controller.MoveCount)
	default:
		description = fmt.Sprintf("%s, active (%d moves so far)", controller.Node, controller.MoveCount)
	}
	rows := [][]string{{"topology", generation}, {"controller", description}}
	var drained, draining []string
	for _, machine := range controller.DrainedMachines {
		switch tileCount, isPending := controller.PendingDrains[machine]; {
		case controller.Node == "":
			draining = append(draining, machine+" (unconfirmed)")
		case isPending:
			draining = append(draining, fmt.Sprintf("%s (tiles left: %d)", machine, tileCount))
		default:
			drained = append(drained, machine)
		}
	}
	if len(drained) > 0 {
		rows = append(rows, []string{"drained machines", strings.Join(drained, ", ")})
	}
	if len(draining) > 0 {
		rows = append(rows, []string{"draining machines", strings.Join(draining, ", ")})
	}
	return rows
}

func printActivities(output io.Writer, activities []*sheafv1.ControllerActivity) error {
	if len(activities) == 0 {
		return nil
	}
	rows := [][]string{{"ACTIVITY", "TILES LEFT", "DETAIL"}}
	for _, activity := range activities {
		rows = append(rows, []string{activity.Kind, fmt.Sprint(activity.TileCount), activity.Detail})
	}
	fmt.Fprintln(output)
	return printRows(output, rows)
}

// maxListedTileCount keeps the status of a large cluster on one screen. --json lists every tile.
const maxListedTileCount = 10

func formatShortList(items []string) string {
	if len(items) <= maxListedTileCount {
		return strings.Join(items, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(items[:maxListedTileCount], ", "), len(items)-maxListedTileCount)
}

// printWaitingTiles prints what the first few tiles wait for, as each of their replicas reports it.
func printWaitingTiles(output io.Writer, nodes []*sheafv1.GetNodeStatusResponse) error {
	var rows [][]string
	for _, node := range nodes {
		for _, tile := range node.Tiles {
			if tile.Detail != "" && tile.Detail != node.Detail && len(rows) < maxListedTileCount {
				rows = append(rows, []string{tile.Tile, node.Node, tile.Detail})
			}
		}
	}
	if rows == nil {
		return nil
	}
	fmt.Fprintln(output)
	return printRows(output, append([][]string{{"TILE", "REPLICA", "DETAIL"}}, rows...))
}

func printNodeStatuses(output io.Writer, nodes []*sheafv1.GetNodeStatusResponse) error {
	rows := [][]string{{"NODE", "MACHINE", "GENERATION", "STATE", "TILES", "REDUNDANT", "BACKUPS", "DETAIL"}}
	for _, node := range nodes {
		rows = append(rows, []string{node.Node, node.Machine, fmt.Sprint(node.Generation), formatEnumName(node.State, "NODE_STATE_"),
			fmt.Sprint(node.OwnedTileCount), formatYesNo(node.RedundancyRestored), strings.Join(mapToStrings(node.Backups, formatBackupStatus), ", "), node.Detail})
	}
	fmt.Fprintln(output)
	return printRows(output, rows)
}

func formatBackupStatus(backup *sheafv1.BackupStatus) string {
	switch {
	case !backup.Reachable:
		return backup.Node + " unreachable"
	case !backup.Current && backup.LagBytes > 0:
		return fmt.Sprintf("%s %d bytes behind", backup.Node, backup.LagBytes)
	case !backup.Current:
		return backup.Node + " not current"
	case !backup.Counted:
		return backup.Node + " excluded"
	default:
		return backup.Node + " current"
	}
}
