package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
)

func newAcceptDataLossCommand() *cobra.Command {
	var flags clientFlags
	request := new(sheafv1.AcceptDataLossRequest)
	command := &cobra.Command{
		Use:   "accept-data-loss {TILE... | --all}",
		Short: "Let tiles that may have lost acknowledged writes go on with what remains",
		Long: "Let tiles that have lost the disks of two replicas go on with the third copy, which may lack acknowledged\n" +
			"writes. If either disk still exists, start its node on it instead, and nothing is lost.\n\n" +
			"A tile also waits if a neighbour holds writes that its log lacks, as after a restore of directories from different\n" +
			"times. It then takes those writes back, without the rest of their requests.\n\n" +
			"The command concerns only the tiles that wait now. Repeating it is safe.",
		Example:           "  sheaf cluster accept-data-loss --all --topology city.json --credentials credentials",
		ValidArgsFunction: flags.completeArguments(listTileNames),
		RunE: func(command *cobra.Command, arguments []string) error {
			request.Tiles = arguments
			if request.All == (len(arguments) > 0) {
				return errors.New("expected either the names of tiles or --all")
			}
			store, err := flags.connect(command.Context())
			if err != nil {
				return err
			}
			defer store.Close()
			return acceptDataLoss(command.Context(), store, request, command.OutOrStdout())
		},
	}
	flags.register(command)
	command.Flags().BoolVar(&request.All, "all", false, "accept the loss for every tile that waits, and for the cluster state")
	cobra.CheckErr(command.Flags().MarkHidden("json"))
	return command
}

// acceptDataLoss calls every node, because only a controller knows the present replicas. One replica's acceptance suffices,
// so a node that does not answer matters only if a tile is left over.
func acceptDataLoss(ctx context.Context, store *client.Client, request *sheafv1.AcceptDataLossRequest, output io.Writer) error {
	routing, err := store.GetTopology(ctx)
	if err != nil {
		return err
	}
	var mutex sync.Mutex
	var accepted []string
	callError := errors.Join(callNodes(ctx, routing.Nodes, func(ctx context.Context, node *sheafv1.NodeRoute) error {
		response, err := store.RecoveryService(node.ClientAddress).AcceptDataLoss(ctx, request)
		mutex.Lock()
		defer mutex.Unlock()
		accepted = append(accepted, response.GetTiles()...)
		return err
	})...)
	slices.Sort(accepted)
	accepted = slices.Compact(accepted)
	for _, tile := range accepted {
		fmt.Fprintf(output, "%s goes on with its remaining copy\n", escapeText(tile))
	}
	if len(accepted) > 0 {
		recordAcceptedLoss(ctx, store, accepted, output)
	}
	if callError != nil {
		callError = fmt.Errorf("these nodes did not take the acceptance, so their tiles may still wait:\n%w", callError)
	}
	unknown := slices.DeleteFunc(slices.Clone(request.Tiles), func(tile string) bool {
		_, isAccepted := slices.BinarySearch(accepted, tile)
		return isAccepted
	})
	switch {
	case len(unknown) > 0:
		return errors.Join(fmt.Errorf("no tile of these names waits for an acceptance: %s", formatShortList(unknown)), callError)
	case len(accepted) == 0 && callError != nil:
		return callError
	case len(accepted) == 0:
		fmt.Fprintln(output, "no tile waits for an acceptance")
	case callError != nil:
		fmt.Fprintln(output, "some nodes did not answer; check with 'sheaf status' that no tile still waits")
	}
	return nil
}

// recordAcceptedLoss only warns of a failure, since the acceptance has taken effect. A cluster before its finalization has no history.
func recordAcceptedLoss(ctx context.Context, store *client.Client, tiles []string, output io.Writer) {
	if err := store.RecordAcceptedLoss(ctx, tiles); err != nil && connect.CodeOf(err) != connect.CodeFailedPrecondition {
		printWarnings(output, []string{"'sheaf topology history' may lack this acceptance: " + err.Error()})
	}
}
