package workload

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
)

// Each node is polled for its placements every minPollInterval, or less often if the answers of all nodes would
// then exceed one tile per pollTimePerTile.
const (
	minPollInterval = 100 * time.Millisecond
	pollTimePerTile = 100 * time.Microsecond
)

// pollPlacements records the node's topology at each new revision, until ctx ends.
func (w *Workload) pollPlacements(ctx context.Context, client *nodeClient) {
	interval := max(minPollInterval, time.Duration(len(w.model.Tiles)*len(w.nodes))*pollTimePerTile)
	var revision uint64
	for delay := rand.N(interval); Sleep(ctx, delay); delay = interval {
		record := &history.Record{Kind: history.KindTopology, Node: client.name, Start: w.history.Now()}
		callContext, cancel := context.WithTimeout(ctx, callTimeout)
		wasForeign := client.isForeign.Load()
		response, err := client.grpc.GetTopology(callContext, &sheafv1.GetTopologyRequest{})
		cancel()
		if err != nil || wasForeign || client.isForeign.Load() || response.GetRevision() == revision {
			continue
		}
		revision, response.Overlaps = response.GetRevision(), nil
		record.Response = response
		w.history.Append(record)
		for _, reported := range response.GetTiles() {
			if state, isTarget := w.tileStates.Load(reported.GetName()); isTarget && revision > 0 {
				state.(*tileState).noteReplicas(w.findClients(reported.GetReplicas()), reported.GetRevision())
			}
		}
	}
}

// SetForeign states whether the named nodes may run on the directories of another cluster. Their placements are
// ignored meanwhile, because that cluster's revisions may exceed those of this one.
func (w *Workload) SetForeign(names []string, isForeign bool) {
	for _, client := range w.findClients(names) {
		client.isForeign.Store(isForeign)
	}
}

func (w *Workload) findClients(names []string) (clients []*nodeClient) {
	for _, name := range names {
		if client, known := w.clientsByName.Load(name); known {
			clients = append(clients, client.(*nodeClient))
		}
	}
	return clients
}

func (s *tileState) noteReplicas(replicas []*nodeClient, revision uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if revision >= s.revision && len(replicas) > 0 {
		s.replicas, s.revision = replicas, revision
	}
}

func (s *tileState) getReplicas() []*nodeClient {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.replicas
}

// ListReplicas returns the nodes of the last reported placement of a tile of the run.
func (w *Workload) ListReplicas(tile string) (names []string) {
	for _, client := range w.targets[w.model.Tiles[tile]].state.getReplicas() {
		names = append(names, client.name)
	}
	return names
}

// FindOwner returns the last node that a response named as the owner of a tile of the run, and its other replicas.
func (w *Workload) FindOwner(tile string) (owner string, backups []string) {
	client, _, _ := w.targets[w.model.Tiles[tile]].state.getOwners()
	replicas := w.ListReplicas(tile)
	// A node that has lost its replica owns nothing.
	index := max(0, slices.Index(replicas, client.name))
	owner = replicas[index]
	return owner, slices.Delete(replicas, index, index+1)
}

// GetController returns the controller's status, or nil if no node answers.
func (w *Workload) GetController(ctx context.Context) *sheafv1.ControllerStatus {
	status, _ := w.surveyCluster(ctx, w.newRandom(), true)
	return status.GetController()
}
