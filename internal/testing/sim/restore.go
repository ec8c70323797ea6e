package sim

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/core/restore"
	"github.com/sarnhold-transit/sheafstore/internal/core/tile"
	"github.com/sarnhold-transit/sheafstore/internal/format/snapshot"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/restorer"
)

// restoreCallTimeout is the time after which a Restorer repeats a call that has no answer. The call may still take effect.
const restoreCallTimeout = 1500 * time.Millisecond

// OpenSnapshot verifies the content of a snapshot file.
func OpenSnapshot(file []byte) (*restorer.Source, error) {
	reader, err := snapshot.NewReader(bytes.NewReader(file), int64(len(file)))
	if err != nil {
		return nil, err
	}
	state, compiled, err := clusterstate.DecodeOutline(reader.Header.ClusterState)
	if err != nil {
		return nil, err
	}
	return restorer.NewSource(reader, state, compiled)
}

// Restorer is one run of 'sheaf snapshot restore'. It implements restorer.Cluster with calls that run the simulation until
// they end, so no event may use it.
type Restorer struct {
	Options restorer.Options
	// BeforeCall, unless nil, runs before each call, with a description such as "step 2" or "load west 0".
	// Its error interrupts the command.
	BeforeCall func(description string) error
	// DelayedCalls makes each call with an effect arrive once more, after the delay that it returns, unless that is 0.
	DelayedCalls func() time.Duration

	cluster *Cluster
}

// NewRestorer returns a command that has not begun.
func (c *Cluster) NewRestorer() *Restorer {
	return &Restorer{cluster: c, Options: restorer.Options{Attempt: c.Random.Uint64() | 1, Random: c.Random.Uint64(), WorkerCount: 1}}
}

// Run runs the command, and the simulation with it.
func (r *Restorer) Run(source *restorer.Source) (restorer.Result, error) {
	r.cluster.Tracef("operator", "begins restore %x", r.Options.Attempt)
	result, err := restorer.Restore(context.Background(), r, source, r.Options)
	r.cluster.Tracef("operator", "ends restore %x: error %v", r.Options.Attempt, err)
	return result, err
}

// callNode passes submit to the node that getNode returns, and waits until it calls done.
func (r *Restorer) callNode(description string, getNode func() *Node, submit func(machine *node.Node, done func(error))) error {
	c := r.cluster
	if r.BeforeCall != nil {
		if err := r.BeforeCall(description); err != nil {
			return err
		}
	}
	send := func(done func(error)) bool {
		n := getNode()
		return n != nil && n.Submit(func(machine *node.Node) { submit(machine, done) })
	}
	if r.DelayedCalls != nil {
		if delay := r.DelayedCalls(); delay > 0 {
			c.Schedule(delay, func() { send(func(error) {}) })
		}
	}
	var failure error
	isDone := false
	isSent := send(func(err error) { isDone, failure = true, err })
	if !isSent || !c.RunUntil(restoreCallTimeout, func() bool { return isDone }) {
		failure = &node.Error{Code: node.CodeUnavailable, Message: "no node answers"}
	}
	c.Tracef("operator", "restore %x: %s: error %v", r.Options.Attempt, description, failure)
	if c.Err() != nil {
		return c.Err()
	}
	refusal, _ := errors.AsType[*node.Error](failure)
	if refusal != nil && (refusal.Code == node.CodeUnavailable || refusal.Code == node.CodeResourceExhausted) {
		return restorer.TransientError{Err: failure}
	}
	return failure
}

// runCommand takes one step of a command. The result of an earlier or a repeated call may be written later.
func (r *Restorer) runCommand(description string, makeCommand func(*node.Node) (controller.Command, error)) (*clusterstate.State, error) {
	var state *clusterstate.State
	err := r.callNode(description, r.cluster.GetController, func(machine *node.Node, done func(error)) {
		command, err := makeCommand(machine)
		if err != nil {
			done(err)
			return
		}
		machine.Control(&node.ControlRequest{Command: command, Done: func(progress controller.Progress, err error) {
			if err == nil && (!progress.IsComplete || machine.ClusterState().GetRevision() < progress.Revision) {
				err = &node.Error{Code: node.CodeUnavailable, Message: "the command is incomplete: " + progress.Detail}
			}
			state = machine.ClusterState()
			done(err)
		}})
	})
	return state, err
}

// GetState implements restorer.Cluster.
func (r *Restorer) GetState(context.Context) (*clusterstate.State, error) {
	return r.runCommand("get state", func(*node.Node) (controller.Command, error) { return controller.Command{}, nil })
}

// CheckController implements restorer.Cluster.
func (r *Restorer) CheckController(ctx context.Context) error {
	_, err := r.GetState(ctx)
	return err
}

// RunStep implements restorer.Cluster.
func (r *Restorer) RunStep(_ context.Context, step controller.RestoreStep, lineage *topology.Lineage) (uint64, error) {
	state, err := r.runCommand(fmt.Sprint("step ", step.Next.Phase), func(machine *node.Node) (controller.Command, error) {
		prepared := step
		if machine.ClusterState().GetRevision() < r.cluster.State.Revision {
			return controller.Command{}, &node.Error{Code: node.CodeUnavailable, Message: "the node lacks the latest revision"}
		}
		if lineage == nil {
			return controller.Command{Restore: &prepared}, nil
		}
		err := prepared.PrepareChange(machine.ClusterState(), *lineage)
		return controller.Command{Restore: &prepared}, err
	})
	return state.GetRevision(), err
}

// CallTile implements restorer.Cluster.
func (r *Restorer) CallTile(_ context.Context, request *restore.TileRequest) (status restore.Status, err error) {
	description := "inspect " + r.cluster.DescribeTile(request.Tile)
	if request.Part != nil {
		description = fmt.Sprintf("load %s %d", r.cluster.DescribeTile(request.Tile), request.Part.Index)
	}
	var result restore.Status
	err = r.callNode(description, func() *Node { return r.pickServer(request) }, func(machine *node.Node, done func(error)) {
		machine.Restore(&node.RestoreRequest{TileRequest: *request, Done: func(status restore.Status, err error) {
			result = status
			done(err)
		}})
	})
	return result, err
}

// pickServer returns a node that believes that it owns the tile, rightly or not, or else any node.
func (r *Restorer) pickServer(request *restore.TileRequest) *Node {
	var servers []*Node
	for _, n := range r.cluster.Nodes {
		if n.IsRunning() && n.StateMachine().InspectTiles().InspectRunsTile(request.Tile) {
			servers = append(servers, n)
		}
	}
	if servers == nil {
		servers = r.cluster.Nodes
	}
	return servers[r.cluster.Random.IntN(len(servers))]
}

// Now implements restorer.Cluster.
func (r *Restorer) Now() time.Time { return wallClockOrigin.Add(r.cluster.Now()) }

// Sleep implements restorer.Cluster.
func (r *Restorer) Sleep(_ context.Context, duration time.Duration) error {
	r.cluster.RunFor(duration)
	return r.cluster.Err()
}

// SaveSnapshot runs the simulation until a Saver has ended, and returns its snapshot.
func (c *Cluster) SaveSnapshot() (*restorer.Source, error) {
	const saveTimeout = 20 * time.Second
	saver := c.StartSave(tile.MaxLogPageBytes, saveTimeout)
	if !c.RunUntil(3*saveTimeout, func() bool { return saver.IsDone }) {
		return nil, cmp.Or(c.Err(), errors.New("the save does not end"))
	}
	if saver.Err != nil {
		return nil, saver.Err
	}
	return OpenSnapshot(saver.File)
}
