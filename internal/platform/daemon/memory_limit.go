package daemon

import (
	"context"
	"os"
	"runtime/debug"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/memorylimit"
	"github.com/sarnhold-transit/sheafstore/internal/platform/notify"
)

const (
	// runtimePercent is the Go runtime's part of the node's share of memory. The executable, socket buffers and unwritten
	// pages of the log take the rest.
	runtimePercent = 75
	// memoryLimitInterval is how often the share is read again. A container may be resized, and a machine may gain nodes.
	memoryLimitInterval = 10 * time.Second
)

// applyMemoryLimit returns the memory limit of the Go runtime. Unless GOMEMLIMIT has set one, it is derived from the node's share.
func applyMemoryLimit(local *topology.Local) int64 {
	if os.Getenv("GOMEMLIMIT") != "" {
		return debug.SetMemoryLimit(-1)
	}
	sharing := memorylimit.Sharing{IsSupervised: os.Getenv(notify.DescriptorVariable) != ""}
	for _, peer := range local.Nodes {
		if peer.Machine == local.Self.Machine {
			sharing.NodeCount++
		}
	}
	limitBytes := memorylimit.ReadShare(os.DirFS("/"), sharing) / 100 * runtimePercent
	debug.SetMemoryLimit(limitBytes)
	return limitBytes
}

// followMemoryLimit gives the node each change of its share, until ctx ends.
func (d *daemon) followMemoryLimit(ctx context.Context) {
	ticker := time.NewTicker(memoryLimitInterval)
	defer ticker.Stop()
	for previousBytes := d.config.Node.MemoryLimitBytes; os.Getenv("GOMEMLIMIT") == ""; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		limitBytes := applyMemoryLimit(d.topology.Load())
		if limitBytes != previousBytes {
			d.logger.Info("the memory limit has changed", "limit_bytes", limitBytes, "previous_limit_bytes", previousBytes)
			d.loop.Submit(func(n *node.Node) { n.SetMemoryLimit(limitBytes) })
		}
		previousBytes = limitBytes
	}
}
