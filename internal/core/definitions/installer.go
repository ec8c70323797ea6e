// Package definitions compiles and installs a node's copy of the cluster state.
//
// A revision that only moves tiles is installed at once. A new topology first has its outline compiled in a
// task. The definitions of tiles that are new here or have changed come from a second task; until
// then the node keeps serving a tile with its old definition, and cannot take one over.
package definitions

import (
	"errors"
	"log/slog"
	"maps"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Node is what an Installer needs from the node that runs it.
type Node interface {
	// RunTask runs task outside the event loop, and then its result inside, unless the node has stopped.
	RunTask(task func() (finish func()))
	// StoreDelta queues a delta of the cluster state for the disk.
	StoreDelta(delta []byte)
	// HandleTopology follows each change of Installer.Local, and HandleState then each change of Installer.State.
	HandleTopology(previous *topology.Local)
	HandleState(previous *topology.Local)
	// PrepareDefinition reports whether the node can switch to definition now. If not, it is asked again.
	PrepareDefinition(definition *topology.LocalTile) bool
	// HoldState reports that next, which takes endedStrips from their tiles, must not be stored yet. The node then calls resume,
	// and is asked again.
	HoldState(next *clusterstate.State, endedStrips map[*topology.LocalStrip]bool, resume func()) bool
	// HandleRemoval reports that generation lacks the node. If a state with that document is offered again, StopAsRemoved follows.
	HandleRemoval(generation uint64)
	StopAsRemoved(state *clusterstate.State, cause error)
	IsStopped() bool
	// Fail stops the node.
	Fail(err error)
}

// Installer holds a node's cluster state and topology.
type Installer struct {
	// Local is the present topology. Until a state is installed, it is that of the node's file.
	Local *topology.Local
	// State is the installed one, and offered a later one that waits for its outline. Each may be nil.
	State, offered *clusterstate.State

	node           Node
	clock          *timer.Clock
	logger         *slog.Logger
	fileGeneration uint64
	// endedStrips holds the strips of outdated definitions that the installed generation has taken from their tiles.
	endedStrips map[*topology.LocalStrip]bool
	// removalCause, unless nil, is the clusterstate.ErrRemoved that compiling the document of removalRevision gave.
	removalCause    error
	removalRevision uint64
	// isDefining is set while definitions are compiled.
	isDefining bool
}

// NewInstaller returns an Installer with no state. file is the topology of the node's file.
func NewInstaller(file *topology.Local, node Node, clock *timer.Clock, logger *slog.Logger) *Installer {
	return &Installer{Local: file, node: node, clock: clock, logger: logger, fileGeneration: file.Generation}
}

// Replay applies a stored delta, before Load.
func (i *Installer) Replay(delta []byte) (err error) {
	i.State, err = i.State.ApplyDelta(delta)
	return err
}

// Load installs the replayed state, with all definitions, before the node starts.
func (i *Installer) Load() error {
	compiled, err := compileState(i.State, nil, i.Local)
	if err != nil {
		return err
	}
	i.installState(i.State, compiled.local, compiled.tiles)
	return nil
}

// HasOffer reports that a later state than State waits for its outline.
func (i *Installer) HasOffer() bool { return i.offered != nil }

// HasSeenRemoval reports that an offered state has lacked the node.
func (i *Installer) HasSeenRemoval() bool { return i.removalCause != nil }

// Offer stores and installs a committed state.
func (i *Installer) Offer(state *clusterstate.State) {
	wasWaiting := i.offered != nil
	i.offered = state
	switch {
	case wasWaiting:
	case i.State != nil && i.State.Document.Revision == state.Document.Revision:
		i.storeOffered(state.LocalizeChanges(i.State, i.Local), nil)
	case i.removalCause != nil && i.removalRevision == state.Document.Revision:
		i.offered = nil
		i.node.StopAsRemoved(state, i.removalCause)
	default:
		i.compileOutline(state)
	}
}

func (i *Installer) compileOutline(state *clusterstate.State) {
	previousState, previous := i.State, i.Local
	i.node.RunTask(func() func() {
		compiled, err := compileState(state, previousState, previous)
		var finish func()
		finish = func() {
			switch latest := i.offered; {
			case latest.Document.Revision != state.Document.Revision, !slices.Equal(i.Local.Tiles, previous.Tiles):
				i.offered = nil
				i.Offer(latest)
			case errors.Is(err, clusterstate.ErrRemoved) && state.Document.Generation < i.fileGeneration:
				// The node was started before the generation that adds it was applied.
				i.offered = nil
			case errors.Is(err, clusterstate.ErrRemoved):
				i.offered, i.removalCause, i.removalRevision = nil, err, state.Document.Revision
				i.node.HandleRemoval(state.Document.Generation)
			case err != nil:
				i.node.Fail(err)
			case i.node.HoldState(latest, i.mergeEndedStrips(compiled.endedStrips), finish):
			case previous.Revision == 0:
				// The replicas start with the first state, so its definitions replace those of the file in the same step.
				i.storeOffered(latest.LocalizeChanges(state, compiled.local), compiled.tiles)
			default:
				i.endedStrips = i.mergeEndedStrips(compiled.endedStrips)
				i.storeOffered(latest.LocalizeChanges(state, compiled.local), nil)
			}
		}
		return finish
	})
}

// mergeEndedStrips adds the strips that have ended earlier. No later generation continues those, since it gives them new identities.
func (i *Installer) mergeEndedStrips(ended map[*topology.LocalStrip]bool) map[*topology.LocalStrip]bool {
	merged := map[*topology.LocalStrip]bool{}
	maps.Copy(merged, i.endedStrips)
	maps.Copy(merged, ended)
	return merged
}

// storeOffered queues the state for the disk before anything that depends on it.
func (i *Installer) storeOffered(local *topology.Local, defined []*topology.LocalTile) {
	state := i.offered
	i.node.StoreDelta(state.AppendDelta(nil, i.State.GetRevision()))
	i.offered = nil
	i.installState(state, local, defined)
}

func (i *Installer) installState(state *clusterstate.State, local *topology.Local, defined []*topology.LocalTile) {
	previous := i.Local
	if local.Generation != previous.Generation {
		i.logger.Info("using the cluster's topology", "generation", local.Generation, "revision", local.Revision, "previous_generation", previous.Generation)
	}
	i.State = state
	i.setTopology(local, defined)
	i.node.HandleState(previous)
}
