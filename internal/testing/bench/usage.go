package bench

import (
	"context"
	"slices"
	"sync"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

// Traffic counts datagrams that nodes sent to peers, IP headers included.
type Traffic struct {
	PacketCount uint64 `json:"packet_count"`
	ByteCount   uint64 `json:"byte_count"`
}

func (t Traffic) add(other Traffic) Traffic {
	return Traffic{t.PacketCount + other.PacketCount, t.ByteCount + other.ByteCount}
}

// Usage is what nodes consumed in an interval, by their own counters.
type Usage struct {
	CPUSeconds float64 `json:"cpu_seconds"`
	FsyncCount uint64  `json:"fsync_count"`
	// FailoverCount and HandoverCount are the tiles that the nodes took over, without and with a handover.
	FailoverCount uint64 `json:"failover_count"`
	HandoverCount uint64 `json:"handover_count"`
	// OwnerChangeCounts is by cause.
	OwnerChangeCounts map[string]uint64 `json:"owner_change_counts,omitempty"`
	// Traffic is by class.
	Traffic map[string]Traffic `json:"traffic"`
}

func (u *Usage) add(other Usage) {
	u.CPUSeconds += other.CPUSeconds
	u.FsyncCount += other.FsyncCount
	u.FailoverCount += other.FailoverCount
	u.HandoverCount += other.HandoverCount
	for cause, count := range other.OwnerChangeCounts {
		u.addOwnerChanges(cause, count)
	}
	for class, traffic := range other.Traffic {
		if u.Traffic == nil {
			u.Traffic = map[string]Traffic{}
		}
		u.Traffic[class] = u.Traffic[class].add(traffic)
	}
}

func (u *Usage) addOwnerChanges(cause string, count uint64) {
	if count == 0 {
		return
	}
	if u.OwnerChangeCounts == nil {
		u.OwnerChangeCounts = map[string]uint64{}
	}
	u.OwnerChangeCounts[cause] += count
}

func (u Usage) sumTraffic() (total Traffic) {
	for _, traffic := range u.Traffic {
		total = total.add(traffic)
	}
	return total
}

// NodeUsage is one node's usage in the measured interval, and its memory at the end.
type NodeUsage struct {
	Name          string `json:"name"`
	Machine       string `json:"machine"`
	ResidentBytes uint64 `json:"resident_bytes"`
	Usage
}

// computeUsage returns the growth of the counters. They start at 0 in a restarted process.
func computeUsage(before, after *sheafv1.GetNodeStatusResponse) Usage {
	if after.CpuSeconds < before.CpuSeconds || after.FsyncCount < before.FsyncCount || after.FailoverCount < before.FailoverCount || after.HandoverCount < before.HandoverCount {
		before = &sheafv1.GetNodeStatusResponse{}
	}
	usage := Usage{
		CPUSeconds: after.CpuSeconds - before.CpuSeconds, FsyncCount: after.FsyncCount - before.FsyncCount, Traffic: map[string]Traffic{},
		FailoverCount: after.FailoverCount - before.FailoverCount, HandoverCount: after.HandoverCount - before.HandoverCount,
	}
	for cause, count := range after.OwnerChangeCounts {
		usage.addOwnerChanges(cause, count-min(count, before.OwnerChangeCounts[cause]))
	}
	for _, current := range after.Traffic {
		traffic := Traffic{current.SentPackets, current.SentBytes}
		for _, previous := range before.Traffic {
			if previous.Class == current.Class && previous.SentBytes <= current.SentBytes {
				traffic = Traffic{current.SentPackets - previous.SentPackets, current.SentBytes - previous.SentBytes}
			}
		}
		usage.Traffic[current.Class] = traffic
	}
	return usage
}

// sampleUsage reads the counters of the shard's nodes and of this process over the measured interval.
func (r *run) sampleUsage(ctx context.Context) {
	var group sync.WaitGroup
	for _, n := range r.nodes {
		group.Go(func() { r.sampleNode(ctx, n) })
	}
	// After cancellation, the result is discarded.
	_ = sleepUntil(ctx, r.startAt.Add(r.Warmup))
	before, _ := readProcessUsage()
	_ = sleepUntil(ctx, r.startAt.Add(r.Warmup+r.Duration))
	after, _ := readProcessUsage()
	r.usage.CPUSeconds = (after - before).Seconds()
	group.Wait()
}

// getNodeStatus returns nil after recording an error.
func (r *run) getNodeStatus(ctx context.Context, n *node) *sheafv1.GetNodeStatusResponse {
	status, err := r.store.GetNodeStatus(ctx, n.address)
	if err != nil {
		r.errors.addf("get the status of node %q: %v", n.name, err)
		return nil
	}
	return status
}

// isDown reports that a fault keeps n from answering at the measured time elapsed.
func (w Workload) isDown(n *node, elapsed time.Duration) bool {
	silentKinds := []localcluster.FaultKind{localcluster.FaultKill, localcluster.FaultStop, localcluster.FaultFreeze, localcluster.FaultClientPort, FaultWipe}
	return slices.ContainsFunc(w.Faults, func(f Fault) bool {
		return f.Start <= elapsed && elapsed <= f.End && slices.Contains(silentKinds, f.Kind) && f.affects(n)
	})
}

func (r *run) sampleNode(ctx context.Context, n *node) {
	interval := r.Duration
	if r.options.SamplesEverySecond {
		interval = time.Second
	}
	total := NodeUsage{Name: n.name, Machine: n.machine}
	var previous *sheafv1.GetNodeStatusResponse
	for elapsed := time.Duration(0); elapsed <= r.Duration && sleepUntil(ctx, r.startAt.Add(r.Warmup+elapsed)) == nil; elapsed += interval {
		var status *sheafv1.GetNodeStatusResponse
		if !r.isDown(n, elapsed) {
			status = r.getNodeStatus(ctx, n)
		}
		if elapsed > 0 && r.options.SamplesEverySecond && !status.GetRedundancyRestored() {
			r.mutex.Lock()
			r.result.Timeline[elapsed/time.Second-1].UnrestoredNodeCount++
			r.mutex.Unlock()
		}
		if status == nil {
			continue
		}
		if previous != nil {
			usage := computeUsage(previous, status)
			total.add(usage)
			if r.options.SamplesEverySecond {
				r.mutex.Lock()
				r.result.Timeline[elapsed/time.Second-1].Usage.add(usage)
				r.mutex.Unlock()
			}
		}
		previous, total.ResidentBytes = status, status.ResidentBytes
	}
	if previous != nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.result.Nodes = append(r.result.Nodes, total)
	}
}
