package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
)

func newDeclareLostCommand() *cobra.Command {
	return newControlCommand(&cobra.Command{
		Use:   "declare-lost {MACHINE | SITE}...",
		Short: "Declare that machines' disks will never return, so that the tiles that wait for one go on",
		Long: "Declare that machines' disks will never return, so that the tiles that wait for one go on. Power the machines\n" +
			"off first, and bring them back only with empty data directories. No other machine may have an old or empty disk\n" +
			"until redundancy is restored, or acknowledged writes can be lost.\n\n" +
			"A waiting tile forgets the declaration if one of its nodes restarts; repeating the command is safe. The controller\n" +
			"keeps it until the machine returns, for 'sheaf topology apply --abandon-writes'.",
		Example: "  sheaf cluster declare-lost m2 --topology city.json --credentials credentials",
		Args:    cobra.MinimumNArgs(1),
	}, []nameLister{listMachineAndSiteNames}, declareLost)
}

// declareLost first tells every node that runs, since the controller's own election may wait for a lost machine.
func declareLost(run *controlRun) (summary string, err error) {
	routing, err := run.store.GetTopology(run.ctx)
	if err != nil {
		return "", err
	}
	machines := expandSites(routing, run.arguments)
	for _, machine := range machines {
		if !slices.ContainsFunc(routing.Nodes, func(node *sheafv1.NodeRoute) bool { return node.Machine == machine }) {
			return "", fmt.Errorf("the topology has no machine %q, and no such site", machine)
		}
	}
	if err := checkMachinesAreSilent(run.ctx, run.store, routing, machines); err != nil {
		return "", fmt.Errorf("nothing was declared: %w", err)
	}
	toldCount, silentNodes, err := tellSurvivors(run, routing, machines)
	if err != nil {
		return "", err
	}
	neededNodes, hasController := silentNodes, true
	if len(silentNodes) > 0 {
		status, err := run.store.GetClusterStatus(run.ctx, &sheafv1.GetClusterStatusRequest{NodesOnly: true})
		if err != nil {
			return "", err
		}
		neededNodes = selectNeededNodes(silentNodes, routing, status.Controller, machines)
		hasController = len(status.Controller.GetReplicas())-countShared(status.Controller.GetReplicas(), status.UnreachableNodes) >= 2
	}
	recordErr := error(connect.NewError(connect.CodeUnavailable, errors.New("fewer than two replicas of the cluster state answer")))
	if hasController {
		recordErr = run.store.RecordLostMachines(run.ctx, machines, run.handleProgress)
	}
	if recordErr != nil && (!isUnrecordable(recordErr) || run.ctx.Err() != nil) {
		return "", recordErr
	}
	if len(neededNodes) > 0 {
		problem := fmt.Sprintf("no answer from %s, so a tile with a replica there may still wait; repeat the command once that node runs",
			formatShortList(neededNodes))
		if recordErr != nil {
			return "", errors.New(problem)
		}
		run.printWarning(problem)
	}
	if recordErr != nil {
		run.printWarning("the cluster state does not record the declaration, which only --abandon-writes needs: " + recordErr.Error())
	}
	subject := fmt.Sprintf("machine %q is", machines[0])
	if len(machines) > 1 {
		subject = fmt.Sprintf("the machines %q are", machines)
	}
	return fmt.Sprintf("%s declared lost on %d other nodes; bring a lost machine back only with an empty data directory",
		subject, toldCount), nil
}

// isUnrecordable reports that the cluster has no controller, or has not been finalized.
func isUnrecordable(err error) bool {
	code := connect.CodeOf(err)
	return code == connect.CodeUnavailable || code == connect.CodeUnimplemented ||
		code == connect.CodeFailedPrecondition && strings.Contains(err.Error(), version.LostMachineFences.Name)
}

// checkMachinesAreSilent refuses a machine that this host reaches, although the cluster may not.
func checkMachinesAreSilent(ctx context.Context, store *client.Client, routing *sheafv1.GetTopologyResponse, machines []string) error {
	isOther := func(node *sheafv1.NodeRoute) bool { return !slices.Contains(machines, node.Machine) }
	lost := slices.DeleteFunc(slices.Clone(routing.Nodes), isOther)
	probeErrors := callNodes(ctx, lost, func(ctx context.Context, node *sheafv1.NodeRoute) error {
		_, err := store.GetNodeStatus(ctx, node.ClientAddress)
		return err
	})
	if index := slices.Index(probeErrors, nil); index >= 0 {
		return fmt.Errorf("node %q of machine %q still answers; power the machine off first", lost[index].Name, lost[index].Machine)
	}
	return ctx.Err()
}

// checkLostMachinesAreSilent repeats checkMachinesAreSilent for the declared machines, which may have been started since.
func checkLostMachinesAreSilent(ctx context.Context, store *client.Client) error {
	status, err := store.GetClusterStatus(ctx, &sheafv1.GetClusterStatusRequest{NodesOnly: true})
	if err != nil || len(status.Controller.GetLostMachines()) == 0 {
		return err
	}
	routing, err := store.GetTopology(ctx)
	if err != nil {
		return err
	}
	if err := checkMachinesAreSilent(ctx, store, routing, status.Controller.LostMachines); err != nil {
		return fmt.Errorf("nothing was abandoned: %w", err)
	}
	return nil
}

// selectNeededNodes describes those of silentNodes that share a log with one of machines, and are not declared lost themselves.
func selectNeededNodes(silentNodes []string, routing *sheafv1.GetTopologyResponse, controller *sheafv1.ControllerStatus,
	machines []string) (descriptions []string) {
	machinesByNode, sharesLog := map[string]string{}, map[string]bool{}
	for _, node := range routing.Nodes {
		machinesByNode[node.Name] = node.Machine
	}
	addLog := func(replicas []string) {
		if slices.ContainsFunc(replicas, func(node string) bool { return slices.Contains(machines, machinesByNode[node]) }) {
			for _, node := range replicas {
				sharesLog[node] = true
			}
		}
	}
	addLog(controller.GetReplicas())
	for _, tile := range routing.Tiles {
		addLog(tile.Replicas)
	}
	for _, node := range silentNodes {
		if sharesLog[node] && !slices.Contains(controller.GetLostMachines(), machinesByNode[node]) {
			descriptions = append(descriptions, fmt.Sprintf("node %q", node))
		}
	}
	return descriptions
}

func countShared(names, others []string) int {
	return len(slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !slices.Contains(others, name) }))
}

// tellSurvivors fails if a node refuses the declaration, or if none answers.
func tellSurvivors(run *controlRun, routing *sheafv1.GetTopologyResponse,
	machines []string) (toldCount int, silentNodes []string, err error) {
	isLost := func(node *sheafv1.NodeRoute) bool { return slices.Contains(machines, node.Machine) }
	survivors := slices.DeleteFunc(slices.Clone(routing.Nodes), isLost)
	callErrors := callNodes(run.ctx, survivors, func(ctx context.Context, node *sheafv1.NodeRoute) (err error) {
		for index := 0; index < len(machines) && err == nil; index++ {
			_, err = run.store.Service(node.ClientAddress).DeclareLost(ctx, &sheafv1.DeclareLostRequest{Machine: machines[index]})
		}
		return err
	})
	for index, err := range callErrors {
		if code := connect.CodeOf(err); connect.IsWireError(err) && code != connect.CodeUnavailable && code != connect.CodeDeadlineExceeded {
			return 0, nil, fmt.Errorf("a node did not accept the declaration, so its tiles may still wait: %w", err)
		}
		if err != nil {
			silentNodes = append(silentNodes, survivors[index].Name)
		}
	}
	if len(silentNodes) == len(survivors) {
		return 0, nil, fmt.Errorf("nothing was declared: none of the %d other nodes answers", len(survivors))
	}
	return len(survivors) - len(silentNodes), silentNodes, nil
}

func (r *controlRun) printWarning(warning string) { printWarnings(r.errorOutput, []string{warning}) }
