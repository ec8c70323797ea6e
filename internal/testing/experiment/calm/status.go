package calm

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/bench"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

const (
	// maxSettledDelay is the target for the time from convergence until `sheaf status --wait` exits.
	maxSettledDelay = time.Second
	// A node resumes at a random time between one and two minResumeDelay after the start of
	// `sheaf status --wait`, so that the trials meet every phase of its surveys.
	minResumeDelay = 750 * time.Millisecond
	// convergencePollInterval bounds the error of the time of convergence.
	convergencePollInterval = 2 * time.Millisecond
	// trialTimeout bounds one trial.
	trialTimeout = 2 * time.Minute
)

// StatusOptions describes trials of the cluster status on node processes with TLS.
type StatusOptions struct {
	// BinaryPath is the sheaf executable that runs the nodes and `sheaf status`.
	BinaryPath string
	City       generate.Options
	TrialCount int
	// IsDegraded drops 2% of the peer datagrams, and pauses the other nodes as well while `sheaf status --wait` runs.
	IsDegraded bool
}

// StatusTrial holds the measurements of one trial. It surveys the idle cluster, pauses one node, writes a
// new key across each of that node's overlaps, surveys again, and resumes the node under `sheaf status --wait`.
type StatusTrial struct {
	// IsIdleSettled is the answer to the first survey, which took IdleDuration.
	IsIdleSettled bool
	IdleDuration  time.Duration
	// MissedNodeCount is the number of running nodes that the two surveys listed as unreachable.
	MissedNodeCount int
	// TrueEnergy is the number of keys written, since a key that one side lacks counts 1. The second survey
	// reported Energy, and left out UnknownResidualCount overlaps.
	TrueEnergy, Energy   float64
	UnknownResidualCount int
	// WorstOverlaps is the share of its worst overlaps that belong to the paused node.
	WorstOverlaps Share
	// SettledDelay runs from the last proof that the tiles differed until `sheaf status --wait` exited.
	SettledDelay time.Duration
}

// statusRun is the state of a series of trials.
type statusRun struct {
	*bench.LocalCluster
	options StatusOptions
	store   *client.Client
	random  *rand.Rand
}

// RunStatusTrials starts a cluster and runs the trials on it. A cluster that is reported as settled when
// it is not, a paused node that is not listed, and an energy above the true one are errors.
func RunStatusTrials(ctx context.Context, options StatusOptions) ([]StatusTrial, error) {
	if options.TrialCount < 1 {
		return nil, fmt.Errorf("--trials is %d, expected at least 1", options.TrialCount)
	}
	local := bench.LocalOptions{BinaryPath: options.BinaryPath, Generate: options.City, UsesTLS: true}
	// A failover would end the disagreement that a trial needs.
	local.NodeFlags = []string{"--failure-timeout=1m"}
	if options.IsDegraded {
		local.LossPercent = bench.DegradedLossPercent
	}
	cluster, err := bench.StartLocalCluster(ctx, local)
	if err != nil {
		return nil, err
	}
	r := &statusRun{LocalCluster: cluster, options: options, random: rand.New(rand.NewPCG(options.City.Seed, 0))}
	trials, err := r.runTrials(ctx)
	return trials, errors.Join(err, cluster.CheckRunning(), cluster.Close())
}

func (r *statusRun) runTrials(ctx context.Context) (trials []StatusTrial, err error) {
	config := client.Config{Routes: map[string]string{}, CredentialsDirectory: r.CredentialsDirectory}
	for _, route := range r.Topology.Routes {
		config.Routes[route.Tile] = route.Node.ClientAddress
	}
	if r.store, err = client.Connect(ctx, config); err != nil {
		return nil, err
	}
	defer r.store.Close()
	trials = make([]StatusTrial, r.options.TrialCount)
	for index := range trials {
		if err := r.runTrial(ctx, &trials[index], "trial-"+strconv.Itoa(index)); err != nil {
			return nil, fmt.Errorf("trial %d: %w", index+1, err)
		}
	}
	return trials, nil
}

func (r *statusRun) runTrial(ctx context.Context, trial *StatusTrial, key string) error {
	ctx, cancel := context.WithTimeout(ctx, trialTimeout)
	defer cancel()
	order := r.random.Perm(len(r.Topology.Nodes))
	address := r.Topology.Nodes[order[0]].ClientAddress
	paused, err := r.Topology.Localize(r.Topology.Nodes[order[1]].Name)
	if err != nil {
		return err
	}
	start := time.Now()
	status, err := r.store.Service(address).GetClusterStatus(ctx, &sheafv1.GetClusterStatusRequest{})
	if err != nil {
		return err
	}
	trial.IsIdleSettled, trial.IdleDuration, trial.MissedNodeCount = status.Settled, time.Since(start), len(status.UnreachableNodes)

	if err := r.Pause(paused.Self.Name); err != nil {
		return err
	}
	reads, err := r.writeAcrossOverlaps(ctx, paused, key)
	if err != nil {
		return err
	}
	for _, read := range reads {
		trial.TrueEnergy += float64(len(read.Keys))
	}
	if status, err = r.store.Service(address).GetClusterStatus(ctx, &sheafv1.GetClusterStatusRequest{}); err != nil {
		return err
	}
	if err := trial.recordPausedStatus(status, paused); err != nil {
		return err
	}
	trial.SettledDelay, err = r.timeSettling(ctx, address, paused, reads)
	return err
}

// writeAcrossOverlaps writes key at each neighbour of paused's tiles that is on another node. It returns
// the local reads that show whether those tiles have received the keys.
func (r *statusRun) writeAcrossOverlaps(ctx context.Context, paused *topology.Local, key string) (reads []*sheafv1.ReadTileRequest, err error) {
	group, ctx := errgroup.WithContext(ctx)
	for _, tile := range paused.Tiles {
		read := &sheafv1.ReadTileRequest{Tile: tile.Name, Local: true}
		for _, strip := range tile.Strips {
			if len(strip.Members) != 2 || len(strip.Overlaps) != 1 || paused.GetRoute(tile.ID).Node != paused.Self ||
				paused.GetRoute(strip.Overlaps[0].NeighbourID).Node == paused.Self {
				continue
			}
			read.Keys = append(read.Keys, &sheafv1.CellKey{Strip: strip.Name, Field: generate.FieldPosition, Key: key})
			group.Go(func() error {
				_, err := r.store.Write(ctx, strip.Overlaps[0].Neighbour, client.Put(strip.Name, generate.FieldPosition, key, client.Integer(1)))
				return err
			})
		}
		if len(read.Keys) > 0 {
			reads = append(reads, read)
		}
	}
	return reads, group.Wait()
}

func (t *StatusTrial) recordPausedStatus(status *sheafv1.GetClusterStatusResponse, paused *topology.Local) error {
	if status.Settled || !slices.Contains(status.UnreachableNodes, paused.Self.Name) || math.Round(status.Energy) > t.TrueEnergy {
		return fmt.Errorf("node %q is paused and the energy is %g, but settled is %t, the energy %g and the unreachable nodes %q",
			paused.Self.Name, t.TrueEnergy, status.Settled, status.Energy, status.UnreachableNodes)
	}
	t.MissedNodeCount += len(status.UnreachableNodes) - 1
	t.Energy, t.UnknownResidualCount = status.Energy, int(status.UnknownResidualCount)
	for _, overlap := range status.WorstOverlaps {
		t.WorstOverlaps.record(slices.ContainsFunc(overlap.Tiles, func(name string) bool {
			return paused.GetRouteByName(name).Node == paused.Self
		}))
	}
	return nil
}

// timeSettling resumes the paused node while `sheaf status --wait` runs against address.
func (r *statusRun) timeSettling(ctx context.Context, address string, paused *topology.Local, reads []*sheafv1.ReadTileRequest) (time.Duration, error) {
	var differedAt, exitedAt time.Time
	group, ctx := errgroup.WithContext(ctx)
	pauseContext, stopPauses := context.WithCancel(ctx)
	if r.options.IsDegraded {
		schedule := bench.PauseSchedule{Seed: r.random.Uint64()}
		group.Go(func() error { return r.pauseOtherNodes(pauseContext, schedule, paused.Self.Name) })
	}
	group.Go(func() error {
		defer stopPauses()
		output, err := exec.CommandContext(ctx, r.options.BinaryPath, "status", "--wait", "--address", address, "--credentials", r.CredentialsDirectory).CombinedOutput()
		if exitedAt = time.Now(); err != nil {
			return fmt.Errorf("sheaf status --wait: %w: %s", err, bytes.TrimSpace(output))
		}
		return nil
	})
	group.Go(func() (err error) {
		time.Sleep(minResumeDelay + time.Duration(r.random.Int64N(int64(minResumeDelay))))
		differedAt, err = r.resumeUntilConverged(ctx, paused.Self.Name, reads)
		return err
	})
	if err := group.Wait(); err != nil {
		return 0, err
	}
	if exitedAt.Before(differedAt) {
		return 0, fmt.Errorf("sheaf status --wait exited %v before node %q had every key", differedAt.Sub(exitedAt), paused.Self.Name)
	}
	return exitedAt.Sub(differedAt), nil
}

// pauseOtherNodes applies schedule to all nodes but one, until ctx is cancelled.
func (r *statusRun) pauseOtherNodes(ctx context.Context, schedule bench.PauseSchedule, excludedName string) error {
	var names []string
	for _, peer := range r.Topology.Nodes {
		if peer.Name != excludedName {
			names = append(names, peer.Name)
		}
	}
	if err := schedule.Apply(ctx, r, names, time.Now(), trialTimeout); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

// resumeUntilConverged resumes a node, and repeats reads until they list every key. It returns the last
// time at which a key was certainly missing.
func (r *statusRun) resumeUntilConverged(ctx context.Context, nodeName string, reads []*sheafv1.ReadTileRequest) (differedAt time.Time, err error) {
	differedAt = time.Now()
	if err := r.Resume(nodeName); err != nil {
		return differedAt, err
	}
	for len(reads) > 0 {
		sentAt := time.Now()
		response, err := r.store.ReadTile(ctx, reads[0])
		if err != nil {
			return differedAt, err
		}
		if slices.ContainsFunc(response.Cells, func(c *sheafv1.Cell) bool { return c.Value == nil }) {
			differedAt = sentAt
			time.Sleep(convergencePollInterval)
		} else {
			reads = reads[1:]
		}
	}
	return differedAt, nil
}
