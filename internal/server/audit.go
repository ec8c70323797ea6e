package server

import (
	"context"
	"fmt"
	"strings"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/server/peer"
)

// maxAuditedChangeCount bounds the changes of one generation that an entry of the audit trail quotes.
const maxAuditedChangeCount = 10

// getClientAddress returns the address from which the first node has received the call of ctx.
func (s *Server) getClientAddress(ctx context.Context) string {
	request := getCall(ctx).request
	if relayed := request.Header.Get(peer.ClientAddressHeader); relayed != "" && s.isCallOfNode(request) {
		return fmt.Sprintf("%.80s", strings.ToValidUTF8(relayed, ""))
	}
	return request.RemoteAddr
}

// newAuditRecord describes a command of the call of ctx. action is the command's name in the command line.
func (s *Server) newAuditRecord(ctx context.Context, action, detail string) *controller.AuditRecord {
	author := clusterstate.Author{Token: getCaller(ctx).token.Name, Address: s.getClientAddress(ctx)}
	return &controller.AuditRecord{Author: author, Action: action, Detail: detail}
}

func (s *Server) newApplyRecord(
	ctx context.Context, request *sheafv1.ApplyTopologyRequest, difference *sheafv1.TopologyDifference,
) *controller.AuditRecord {
	var detail strings.Builder
	for _, flag := range []struct {
		name  string
		isSet bool
	}{{"--delete-data", request.DeleteData}, {"--abandon-writes", request.AbandonWrites}, {"--revert", request.Revert}} {
		if flag.isSet {
			detail.WriteString(flag.name + " ")
		}
	}
	changes := difference.Changes
	fmt.Fprintf(&detail, "from generation %d, changes: %d", difference.PreviousGeneration, len(changes))
	for _, change := range changes[:min(len(changes), maxAuditedChangeCount)] {
		detail.WriteString("; " + change)
	}
	return s.newAuditRecord(ctx, "topology apply", detail.String())
}

func (s *Server) newRestoreRecord(ctx context.Context, step *clusterstate.Restore) *controller.AuditRecord {
	phaseNames := map[clusterstate.RestorePhase]string{
		clusterstate.RestoreNone: "refused", clusterstate.RestoreClosing: "begun",
		clusterstate.RestoreLoading: "loading", clusterstate.RestoreComplete: "complete",
	}
	detail := fmt.Sprintf("%s: a snapshot of cluster %016x", phaseNames[step.Phase], step.SourceOrigin)
	if step.Replaced.Origin != 0 {
		detail += fmt.Sprintf(", --replace %016x", step.Replaced.Origin)
	}
	return s.newAuditRecord(ctx, "snapshot restore", detail)
}

func (s *Server) recordAcceptedLoss(
	ctx context.Context, request *sheafv1.RecordAcceptedLossRequest, send func(*sheafv1.RecordAcceptedLossResponse) error,
) error {
	state, err := s.getCommittedState(ctx)
	if err != nil {
		return err
	}
	// The detail stays below the trail's limit, since the controller finds the command's entry by comparing it.
	detail := fmt.Sprintf("tiles: %d; %.200s", len(request.Tiles), strings.Join(request.Tiles, ", "))
	command := controller.Command{RecordsLoss: true, Record: s.newAuditRecord(ctx, "cluster accept-data-loss", detail)}
	command.Record.AfterRevision = state.Revision
	return s.runCommand(ctx, command, func(progress *sheafv1.CommandProgress) error {
		return send(&sheafv1.RecordAcceptedLossResponse{Progress: progress})
	})
}

func (s *Server) getHistory(ctx context.Context, _ *sheafv1.GetHistoryRequest, send func(*sheafv1.GetHistoryResponse) error) error {
	state, err := s.getCommittedState(ctx)
	if err != nil {
		return err
	}
	response := &sheafv1.GetHistoryResponse{Progress: &sheafv1.CommandProgress{Complete: true, Revision: state.Revision}}
	for _, entry := range state.AuditTrail {
		response.Entries = append(response.Entries, &sheafv1.HistoryEntry{
			Revision: entry.Revision, Generation: entry.Generation, Time: entry.Time.Format(time.RFC3339),
			Token: entry.Token, Address: entry.Address, Action: entry.Action, Detail: entry.Detail,
		})
	}
	return send(response)
}
