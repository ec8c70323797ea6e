package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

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
			"If a field is exclusive, a tile's acceptance needs the controller, and claims then wait for 'reset-claims'. Accepting a loss\n" +
			"of the cluster state revokes every named token.\n\n" +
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

// A node gets the record of a loss within recordSpreadTimeout, unless it is cut off.
const (
	recordSpreadTimeout      = 5 * time.Second
	recordSpreadPollInterval = 50 * time.Millisecond
)

// acceptanceRound merges the answers of all nodes. Its names are sorted.
type acceptanceRound struct {
	accepted, unrecorded []string
	callError            error
}

func mergeNames(first, second []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(first, second))))
}

func callForAcceptance(ctx context.Context, store *client.Client, nodes []*sheafv1.NodeRoute, request *sheafv1.AcceptDataLossRequest) (round acceptanceRound) {
	var mutex sync.Mutex
	var accepted, unrecorded []string
	round.callError = errors.Join(callNodes(ctx, nodes, func(ctx context.Context, node *sheafv1.NodeRoute) error {
		response, err := store.RecoveryService(node.ClientAddress).AcceptDataLoss(ctx, request)
		mutex.Lock()
		defer mutex.Unlock()
		accepted, unrecorded = append(accepted, response.GetTiles()...), append(unrecorded, response.GetUnrecordedTiles()...)
		return err
	})...)
	round.accepted, round.unrecorded = mergeNames(accepted, nil), mergeNames(unrecorded, nil)
	return round
}

// repeatAcceptance calls the nodes until each has the record of the loss. The result has the accepted tiles of all calls.
func repeatAcceptance(ctx context.Context, store *client.Client, nodes []*sheafv1.NodeRoute, request *sheafv1.AcceptDataLossRequest) (round acceptanceRound, _ error) {
	for deadline := time.Now().Add(recordSpreadTimeout); ; time.Sleep(recordSpreadPollInterval) {
		earlier := round.accepted
		round = callForAcceptance(ctx, store, nodes, request)
		if round.accepted = mergeNames(earlier, round.accepted); len(round.unrecorded) == 0 {
			return round, nil
		}
		if time.Now().After(deadline) {
			return round, fmt.Errorf("a replica has not received the record within %v", recordSpreadTimeout)
		}
	}
}

// acceptDataLoss calls every node, because only a controller knows the present replicas. One replica's acceptance suffices,
// so a node that does not answer matters only if a tile is left over.
func acceptDataLoss(ctx context.Context, store *client.Client, request *sheafv1.AcceptDataLossRequest, output io.Writer) error {
	routing, err := store.GetTopology(ctx)
	if err != nil {
		return err
	}
	round := callForAcceptance(ctx, store, routing.Nodes, request)
	accepted := round.accepted
	var recordError error
	if len(round.unrecorded) > 0 {
		if recordError = store.RecordAcceptedLoss(ctx, mergeNames(accepted, round.unrecorded)); recordError == nil {
			round, recordError = repeatAcceptance(ctx, store, routing.Nodes, request)
			accepted = mergeNames(accepted, round.accepted)
		}
	} else if len(accepted) > 0 {
		recordAcceptedLoss(ctx, store, accepted, output)
	}
	for _, tile := range accepted {
		fmt.Fprintf(output, "%s goes on with its remaining copy\n", escapeText(tile))
	}
	if recordError != nil {
		return fmt.Errorf("%s may have lost claims, and must wait until the controller has recorded that; start two replicas of the "+
			"cluster state, and repeat the command: %w", formatShortList(round.unrecorded), recordError)
	}
	callError := round.callError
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

// recordAcceptedLoss only warns of a failure, since no claim depends on the record. A cluster before its finalization has no history.
func recordAcceptedLoss(ctx context.Context, store *client.Client, tiles []string, output io.Writer) {
	if err := store.RecordAcceptedLoss(ctx, tiles); err != nil && connect.CodeOf(err) != connect.CodeFailedPrecondition {
		printWarnings(output, []string{"'sheaf topology history' may lack this acceptance: " + err.Error()})
	}
}
