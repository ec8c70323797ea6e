package node

import (
	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/core/replication"
	"github.com/sarnhold-transit/sheafstore/internal/core/tile"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
)

type (
	// LogRequest is documented in package tile.
	LogRequest = tile.LogRequest
	// LogPage is documented in package replication.
	LogPage = replication.Page
)

// ReadLog submits a read of a page of a tile's log.
func (n *Node) ReadLog(request LogRequest, done func(LogPage, error)) { n.tiles.ReadLog(request, done) }

// ReadSnapshotState passes done the cluster state with which a snapshot may begin. The node must be the controller: any
// other may not know of a generation whose new tiles have acknowledged writes.
func (n *Node) ReadSnapshotState(done func(*clusterstate.State, error)) {
	if state := n.installed.State; state != nil && !state.ClusterVersion.Supports(version.Snapshots) {
		done(nil, tile.NewRefusal(CodeFailedPrecondition, "%v", state.ClusterVersion.Require(version.Snapshots)))
		return
	}
	n.Control(&ControlRequest{Done: func(progress controller.Progress, err error) {
		if err == nil {
			err = n.checkSnapshotState(progress.Revision)
		}
		if err != nil {
			done(nil, err)
			return
		}
		done(n.installed.State, nil)
	}})
}

func (n *Node) checkSnapshotState(committedRevision uint64) error {
	state := n.installed.State
	if state.GetRevision() < committedRevision {
		return tile.NewRefusal(CodeUnavailable, "node %q has not installed revision %d yet", n.installed.Local.Self.Name, committedRevision)
	}
	if refusal := tile.CheckSnapshotState(state); refusal != nil {
		return refusal
	}
	return nil
}
