package scenario

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// startUncheckedLine returns a line with no checker, trace or rules, which cost too much for bulk data.
func startUncheckedLine(t testing.TB, minRewriteBytes int) line {
	t.Helper()
	return startConfiguredLine(t, func(config *node.Config) { config.MinRewriteBytes = minRewriteBytes })
}

func startConfiguredLine(t testing.TB, configure func(*node.Config)) line {
	t.Helper()
	options := sim.NewOptions(1)
	options.Configure = withoutBalancing(configure)
	s := &scenario{t: t}
	s.Cluster = sim.NewCluster(s.compile(makeLineFile("m-f")), options)
	s.StartAll()
	for _, n := range s.Nodes {
		s.awaitOwner(n, n.Name)
	}
	return newLine(s)
}

// writeBulk writes keyCount keys of a strip of c in one request, and returns the node's answer.
func (s line) writeBulk(strip string, keyCount int, producer string, sequence uint64) (results node.WriteResults, err error) {
	s.t.Helper()
	return s.writeKeys(strip, 0, keyCount, producer, sequence)
}

func (s line) writeKeys(strip string, firstKey, keyCount int, producer string, sequence uint64) (results node.WriteResults, err error) {
	s.t.Helper()
	tile, isDone := s.c.Local.TilesByName["c"], false
	request := &node.WriteRequest{Tile: tile, Producer: producer, Sequence: sequence, Done: func(r node.WriteResults, e error) {
		results, err, isDone = r, e, true
	}}
	random := s.Random
	if producer != "" {
		// A retry repeats the values.
		random = rand.New(rand.NewPCG(sequence, 0))
	}
	for index := range keyCount {
		key := node.Key{Strip: tile.StripsByName[strip], Field: s.c.Local.FieldsByName["peak"], Name: fmt.Sprint(firstKey + index)}
		request.Writes = append(request.Writes, node.Write{Key: key, Value: cell.NewInteger(random.Int64N(1 << 50))})
	}
	s.c.Submit(func(n *node.Node) { n.Write(request) })
	s.waitUntil("the write to end", func() bool { return isDone })
	return results, err
}

// The results of a producer's last 128 requests take longer than the commit timeout to send. As one
// record they would be aborted with the writes around them, in every log rewrite.
func TestRewriteOfLargeReceiptsAbortsNoWrite(t *testing.T) {
	const requestCount, keyCount = 140, 1000
	s := startConfiguredLine(t, func(config *node.Config) { config.MinRewriteBytes, config.ReceiptBytes = 8<<20, 8<<20 })
	// A long round trip makes 3 MB of results take as long as the possible 32 MB do at 20 ms.
	s.Network.Latency = sim.Latency{Min: 100 * time.Millisecond, Max: 100 * time.Millisecond}
	s.RunFor(settleTime)
	var results []node.WriteResults
	for sequence := range uint64(requestCount) {
		result, err := s.writeBulk("c", keyCount, "loader", sequence+1)
		s.require(err == nil, fmt.Sprintf("request %d to commit, but it returned %v", sequence+1, err))
		results = append(results, result)
	}
	// The records are compressed, so further writes must bring the log to MinRewriteBytes.
	for s.c.StateMachine().Summarize().LogBytes <= 8<<20+64<<10 {
		_, err := s.writeBulk("c", keyCount, "", 0)
		s.require(err == nil, fmt.Sprint("the write to commit, but it returned ", err))
	}
	s.require(s.PollUntil(time.Minute, time.Second, func() bool { return s.c.StateMachine().Summarize().LogBytes < 8<<20 }), "a log rewrite to trim the log")
	s.require(s.c.StateMachine().Summarize().AbortCount == 0, "no abort")

	s.c.Crash()
	s.start(s.c)
	for sequence := requestCount - 127; sequence <= requestCount; sequence++ {
		result, err := s.writeBulk("c", keyCount, "loader", uint64(sequence))
		s.require(err == nil && result == results[sequence-1], fmt.Sprintf("the retry of request %d to return its first result; the error is %v", sequence, err))
	}
}

// If each abort restarted the log rewrite, one that takes longer than the time between two outages would
// never end, and every attempt would lengthen the log.
func TestRewriteResumesAfterAbort(t *testing.T) {
	const minRewriteBytes = 1 << 20
	s := startUncheckedLine(t, minRewriteBytes)
	for s.c.StateMachine().Summarize().LogBytes <= minRewriteBytes {
		_, err := s.writeBulk("c", 10_000, "", 0)
		s.require(err == nil, fmt.Sprint("the write to commit, but it returned ", err))
	}
	isTrimmed := func() bool { return s.c.StateMachine().Summarize().LogBytes < minRewriteBytes }
	for outageCount := 0; !s.PollUntil(60*time.Millisecond, time.Millisecond, isTrimmed); outageCount++ {
		s.require(outageCount < 20, "the log rewrite to end between the outages")
		// The backups never reach each other, so the tile keeps its owner.
		s.Network.Isolate(s.c)
		s.Network.Block([]*sim.Node{s.b1, s.b2}, []*sim.Node{s.b1, s.b2})
		s.RunFor(1500 * time.Millisecond)
		s.Network.Heal()
		s.Network.Block([]*sim.Node{s.b1, s.b2}, []*sim.Node{s.b1, s.b2})
		s.waitUntil("c to be ready", s.c.IsReady)
	}
	s.require(s.c.StateMachine().Summarize().AbortCount > 1, "aborts during the log rewrite")

	expected := s.c.StateMachine().InspectTiles().InspectStrip(s.c.Local.TilesByName["c"].StripsByName["c"])
	s.Network.Heal()
	s.RunFor(settleTime)
	s.c.Machine.Wipe()
	s.c.Start()
	s.waitUntil("a new owner", func() bool { return isOwner(s.GetOwner("c"), "c") })
	owner := s.GetOwner("c")
	actual := owner.StateMachine().InspectTiles().InspectStrip(owner.Local.TilesByName["c"].StripsByName["c"])
	s.require(len(actual) == len(expected), fmt.Sprintf("%d cells after a wipe, but there are %d", len(expected), len(actual)))
}

// A list for each read would make the event loop's time and memory the product of reads and cells.
func TestConcurrentReadsShareOneCellList(t *testing.T) {
	const readCount, keyCount = 100, 1000
	s := startUncheckedLine(t, noLogRewrites)
	_, err := s.writeBulk("line", keyCount, "", 0)
	s.require(err == nil, fmt.Sprint("the write to commit, but it returned ", err))
	s.RunFor(time.Second)
	overlaps := s.f.Local.TilesByName["f"].Overlaps
	for _, expected := range []node.Status{node.StatusAgreed, node.StatusUnsettled} {
		if expected == node.StatusUnsettled {
			// With b1, the two tiles lose the quorums that could take them over.
			s.c.Crash()
			s.third.Crash()
			s.b1.Crash()
		}
		lists, doneCount := map[*node.Cell]bool{}, 0
		s.f.Submit(func(n *node.Node) {
			for index := range readCount {
				n.ReadOverlap(&node.ReadOverlapRequest{Overlap: overlaps[index%len(overlaps)], Timeout: time.Second, Done: func(result node.OverlapResult, err error) {
					s.require(err == nil && result.Status == expected && len(result.Cells) == keyCount, "every cell with the expected status")
					lists[&result.Cells[0]] = true
					doneCount++
				}})
			}
		})
		s.waitUntil("the reads to end", func() bool { return doneCount == readCount })
		s.require(len(lists) == len(overlaps), fmt.Sprint("one cell list for each overlap, but there are ", len(lists)))
	}
}

// The pages of reads that one round ends would together delay every commit.
func TestLargeTileReadsEndInSeparateFlushes(t *testing.T) {
	const readCount, keyCount = 20, 10_000
	s := startUncheckedLine(t, noLogRewrites)
	_, err := s.writeBulk("c", keyCount, "", 0)
	s.require(err == nil, fmt.Sprint("the write to commit, but it returned ", err))
	endTimes, doneCount, isStopped := map[time.Duration]bool{}, 0, false
	submitReads := func(n *node.Node) {
		for range readCount {
			n.ReadTile(&node.ReadTileRequest{Tile: s.c.Local.TilesByName["c"], Timeout: time.Second, Done: func(result node.TileResult, err error) {
				s.require(err == nil && len(result.Cells) == keyCount || err != nil && isStopped, "every cell, or an error after the stop")
				endTimes[s.Now()] = true
				doneCount++
			}})
		}
	}
	s.c.Submit(submitReads)
	s.waitUntil("the reads to end", func() bool { return doneCount == readCount })
	s.require(len(endTimes) >= readCount/2, fmt.Sprintf("at most two pages in a flush, but %d took %d flushes", readCount, len(endTimes)))

	s.c.Submit(submitReads)
	s.waitUntil("the first of the reads to end", func() bool { return doneCount > readCount })
	isStopped = true
	s.c.Stop()
	s.require(doneCount == 2*readCount, "a stop to end the reads that wait for their page")
}
