package scenario

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

type discardingSink struct{}

func (discardingSink) IsFull() bool            { return false }
func (discardingSink) End(error)               {}
func (discardingSink) Deliver(node.WatchEvent) {}

// measureLongestEvent runs the cluster for duration, and returns the most CPU time that one event took.
func (s *scenario) measureLongestEvent(duration time.Duration) (longest time.Duration) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	readClock := func() time.Duration {
		var now unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now)
		return time.Duration(now.Nano())
	}
	last := readClock()
	s.RunUntil(duration, func() bool {
		now := readClock()
		longest, last = max(longest, now-last), now
		return false
	})
	return longest
}

// BenchmarkStalls reports how long the event loop stops for an overlap of a million cells, without the collector's
// work. A stop as long as the failure timeout would make the node lose its tiles.
func BenchmarkStalls(b *testing.B) {
	// The simulator writes a checkpoint in one event, and the daemon on another goroutine.
	s := startConfiguredLine(b, func(config *node.Config) { config.MinRewriteBytes, config.MinCheckpointBytes = 1<<40, 1<<40 })
	for batch := range 100 {
		_, err := s.writeKeys(borderKey.Strip, batch*10_000, 10_000, "", 0)
		s.require(err == nil, fmt.Sprint("the write to commit, but it returned ", err))
		s.RunFor(100 * time.Millisecond)
	}
	s.RunFor(10 * time.Second)
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	overlap := s.c.Local.TilesByName["c"].OverlapsByName["c-f"]
	report := func(name string, duration time.Duration) {
		b.ReportMetric(float64(s.measureLongestEvent(duration))/float64(time.Millisecond), name+"-ms")
	}
	s.c.Submit(func(n *node.Node) {
		n.ReadOverlap(&node.ReadOverlapRequest{Overlap: overlap, Timeout: time.Second, Done: func(node.OverlapResult, error) {}})
	})
	report("read", time.Second)
	s.c.Submit(func(n *node.Node) {
		_, _ = n.StartWatch(&node.WatchRequest{Tile: overlap.Tile, Overlaps: []*topology.LocalOverlap{overlap}, Timeout: time.Second, HeartbeatInterval: time.Second, Sink: discardingSink{}})
	})
	report("watch", time.Second)
	// The write that the neighbour's next owner lacks makes the two tiles search for it.
	_, _ = s.writeKeys(borderKey.Strip, 0, 100, "", 0)
	s.RunFor(10 * time.Millisecond)
	s.f.Crash()
	report("failover", 5*time.Second)
}
