package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
)

const (
	sheafstoreClientBasePort = 21760
	sheafstoreStrip          = "border"
	sheafstoreField          = "state"
	// sheafstoreSettleTimeout covers the agreement of all preloaded keys and the watch's snapshot.
	sheafstoreSettleTimeout = 2 * time.Minute
)

// sheafstoreTopology has one overlap, which holds every key. Writes go to its coordinator, tile0.
const sheafstoreTopology = `{
  "format_version": 1, "cluster_id": "peerbench", "generation": 1,
  "nodes": [
    {"name": "n0", "machine": "m0", "peer_address": "127.0.0.1:21750", "client_address": "127.0.0.1:21760", "backups": ["n2", "n1"]},
    {"name": "n1", "machine": "m1", "peer_address": "127.0.0.1:21751", "client_address": "127.0.0.1:21761", "backups": ["n2", "n0"]},
    {"name": "n2", "machine": "m2", "peer_address": "127.0.0.1:21752", "client_address": "127.0.0.1:21762", "backups": ["n0", "n1"]}
  ],
  "fields": [{"name": "state", "type": "text"}],
  "tiles": [{"name": "tile0", "node": "n0"}, {"name": "tile1", "node": "n1"}],
  "overlaps": [{"name": "overlap", "tiles": ["tile0", "tile1"], "strips": [{"name": "border"}]}]
}
`

type sheafstorePeer struct {
	opts                 options
	credentialsDirectory string
}

func formatSheafstoreTile(index int) string { return fmt.Sprintf("tile%d", index) }

func formatSheafstoreAddress(index int) string {
	return fmt.Sprintf("127.0.0.1:%d", sheafstoreClientBasePort+index)
}

func (p *sheafstorePeer) dial(ctx context.Context, index int) (*client.Client, error) {
	store, err := client.Connect(ctx, client.Config{
		Seeds:                []string{formatSheafstoreAddress(index)},
		CredentialsDirectory: p.credentialsDirectory, RetryTimeout: requestTimeout,
	})
	if err == nil {
		context.AfterFunc(ctx, store.Close)
	}
	return store, err
}

func (p *sheafstorePeer) startCluster(servers *serverGroup) error {
	topologyPath := filepath.Join(servers.directory, "topology.json")
	p.credentialsDirectory = filepath.Join(servers.directory, "credentials")
	if err := os.WriteFile(topologyPath, []byte(sheafstoreTopology), 0o600); err != nil {
		return err
	}
	output, err := exec.Command(servers.binary, "credentials", "create", "--topology", topologyPath, "--output-dir", p.credentialsDirectory).CombinedOutput()
	if err != nil {
		return fmt.Errorf("create credentials: %w: %s", err, output)
	}
	for index := range 3 {
		arguments := []string{"node", "--topology", topologyPath, "--credentials", p.credentialsDirectory,
			"--name", fmt.Sprintf("n%d", index), "--data-dir", "data", "--bootstrap"}
		if err := servers.startServer("", append(arguments, p.opts.listServerFlags(index)...)...); err != nil {
			return err
		}
	}
	return nil
}

// findLeader returns the owner of the written tile, once it is ready.
func (p *sheafstorePeer) findLeader() (int, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
	defer cancel()
	store, err := p.dial(ctx, 0)
	if err != nil {
		return 0, err
	}
	status, err := store.GetNodeStatus(ctx, formatSheafstoreAddress(0))
	if err == nil && status.State != sheafv1.NodeState_NODE_STATE_READY {
		err = fmt.Errorf("node n0 is %v: %s", status.State, status.Detail)
	}
	return 0, err
}

// sheafstoreWorker holds what one worker reuses for each request.
type sheafstoreWorker struct {
	store    *client.Client
	writes   []*sheafv1.Write
	outcome  chan error
	complete client.WriteCallback
}

func (p *sheafstorePeer) connectWriters(ctx context.Context, replicaIndex int) (writeFunc, error) {
	tile, workers := formatSheafstoreTile(replicaIndex), make([]sheafstoreWorker, p.opts.workerCount)
	for index := range workers {
		worker := &workers[index]
		worker.outcome = make(chan error, 1)
		worker.complete = func(_ []*sheafv1.WriteResult, err error) { worker.outcome <- err }
		if worker.store = workers[index%p.opts.connectionCount].store; worker.store == nil {
			var err error
			if worker.store, err = p.dial(ctx, replicaIndex); err != nil {
				return nil, err
			}
		}
	}
	return func(workerIndex int, batch []record) error {
		worker := &workers[workerIndex]
		for index, entry := range batch {
			if index == len(worker.writes) {
				worker.writes = append(worker.writes, client.Put(sheafstoreStrip, sheafstoreField, "", client.Text("")))
			}
			worker.writes[index].Key, worker.writes[index].Value.Kind.(*sheafv1.Value_Text).Text = entry.key, entry.value
		}
		worker.store.WriteAsync(ctx, tile, worker.writes[:len(batch)], worker.complete)
		return <-worker.outcome
	}, nil
}

// startWatcher counts a value as observed only at an agreed event.
func (p *sheafstorePeer) startWatcher(ctx context.Context, replicaIndex int, run *runState) error {
	store, err := p.dial(ctx, replicaIndex)
	if err != nil {
		return err
	}
	started := make(chan error, 2)
	reportStarted := sync.OnceFunc(func() { started <- nil })
	// An agreed event lists only what changed since the previous event, so it also confirms the cells of
	// the unsettled events before it.
	var unconfirmed []record
	go func() {
		err := store.Watch(ctx, &sheafv1.WatchRequest{Tile: formatSheafstoreTile(replicaIndex)}, func(event *sheafv1.WatchEvent) error {
			for _, cell := range event.Cells {
				unconfirmed = append(unconfirmed, record{cell.Key, cell.Value.GetText()})
			}
			if event.Status == sheafv1.OverlapStatus_OVERLAP_STATUS_AGREED {
				for _, confirmed := range unconfirmed {
					run.observeValue(confirmed)
				}
				unconfirmed = unconfirmed[:0]
				reportStarted()
			}
			return nil
		})
		if ctx.Err() == nil {
			log.Printf("watch on node %d: %v", replicaIndex, err)
			started <- err
		}
	}()
	select {
	case err := <-started:
		return err
	case <-time.After(sheafstoreSettleTimeout):
		return fmt.Errorf("no agreed event within %v", sheafstoreSettleTimeout)
	}
}

func (p *sheafstorePeer) listReplicationMatches() ([]string, error) {
	return []string{"udp dport 21750-21752"}, nil
}
