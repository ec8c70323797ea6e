package district

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/coverage"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
)

// scriptedDistrict runs a watch of the tiles a, b and c. Each reports one overlap of the strip "line", named like itself.
type scriptedDistrict struct {
	*testing.T
	mutex sync.Mutex
	// feeds is by tile, or "source at TILE". hasReported holds those that have sent a report.
	feeds       map[string]SendFunction
	hasReported map[string]bool
	sent        []string
	// now is Config.Now, and timeout that of the request. isSnapshot is the flag of the next events.
	now        func() time.Duration
	timeout    time.Duration
	isSnapshot bool
}

func runScript(t *testing.T, script func(*scriptedDistrict)) {
	runScriptWithTimeout(t, 100*time.Millisecond, script)
}

func runScriptWithTimeout(t *testing.T, timeout time.Duration, script func(*scriptedDistrict)) {
	synctest.Test(t, func(t *testing.T) {
		d, startTime := &scriptedDistrict{T: t, feeds: map[string]SendFunction{}, hasReported: map[string]bool{}}, time.Now().Add(-time.Hour)
		config := Config{Request: new(sheafv1.WatchRequest), Tiles: []string{"a", "b", "c"}, FollowOwner: d.followOwner, Send: d.recordResponse}
		config.ReserveFeeds, config.Now = func(int) error { return nil }, func() time.Duration { return time.Since(startTime) }
		config.Request.TimeoutMs, d.timeout, d.now = uint32(timeout.Milliseconds()), timeout, config.Now
		go func() { _ = Run(t.Context(), config) }() // It ends with the test.
		synctest.Wait()
		d.sendEvent("a", node.StatusAgreed, 1)
		d.sendEvent("source at a", node.StatusAgreed, 1)
		d.sendEvent("b", node.StatusAgreed, 1)
		d.sendEvent("c", node.StatusAgreed, 1)
		d.checkSent("line agreed", "a agreed", "b agreed", "c agreed")
		script(d)
	})
}

func (d *scriptedDistrict) followOwner(ctx context.Context, request *sheafv1.WatchRequest, part *sheafv1.DistrictPart, send SendFunction) error {
	name := request.Tile
	if part.SourceStrip != "" {
		name = "source at " + name
	}
	manifest := codec.NewUnreachableEvent("", 0, false)
	manifest.District = &codec.DistrictEvent{Manifest: &sheafv1.DistrictDetail{Tile: request.Tile, Overlaps: []string{request.Tile}}}
	if err := send([]codec.WatchEvent{manifest}, 0); err != nil {
		return err
	}
	d.mutex.Lock()
	d.feeds[name] = send
	d.mutex.Unlock()
	<-ctx.Done()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.feeds, name)
	delete(d.hasReported, name)
	return ctx.Err()
}

func (d *scriptedDistrict) recordResponse(events []codec.WatchEvent, _ int) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, event := range events {
		subject := event.Overlap.Name
		if event.District.Strip != "" {
			subject = event.District.Strip
		}
		d.sent = append(d.sent, subject+map[node.Status]string{node.StatusAgreed: " agreed", node.StatusUnsettled: " unsettled"}[event.Status])
	}
	return nil
}

// sendEvent reports that a feed's tile holds the first sequence requests of one origin.
func (d *scriptedDistrict) sendEvent(feed string, status node.Status, sequence uint64) {
	d.Helper()
	d.mutex.Lock()
	send, isFirst := d.feeds[feed], !d.hasReported[feed]
	d.hasReported[feed] = true
	d.mutex.Unlock()
	if send == nil {
		d.Fatalf("the feed %q does not run", feed)
	}
	var event codec.WatchEvent
	event.Overlap, event.Status = &topology.LocalOverlap{Name: strings.TrimPrefix(feed, "source at ")}, status
	event.Expiry, event.IsSnapshot = d.now()+d.timeout, d.isSnapshot
	event.Coverage = []coverage.Report{{Strip: "line", Digest: 100 + sequence, Marks: []coverage.Mark{{Origin: 1, Sequence: sequence}}, IsFirst: isFirst}}
	go func() { _ = send([]codec.WatchEvent{event}, 0) }() // It fails only at the end of the test.
	synctest.Wait()
}

func (d *scriptedDistrict) checkSent(expected ...string) {
	d.Helper()
	synctest.Wait()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !slices.Equal(d.sent, expected) {
		d.Fatalf("the events are %q, expected %q", d.sent, expected)
	}
	d.sent = nil
}

func TestOverlapWaitsForTheCellsOfItsVersion(t *testing.T) {
	runScript(t, func(d *scriptedDistrict) {
		d.sendEvent("b", node.StatusAgreed, 3)
		d.sendEvent("source at a", node.StatusAgreed, 2)
		d.sendEvent("c", node.StatusAgreed, 1)
		d.checkSent("line agreed", "c agreed")
		d.sendEvent("source at a", node.StatusAgreed, 4)
		d.checkSent("line agreed", "b agreed")

		d.isSnapshot = true
		d.sendEvent("b", node.StatusAgreed, 5)
		time.Sleep(90 * time.Millisecond)
		d.checkSent("b unsettled")
	})
}

func TestOverlapWaitsForASlowSourceUntilItsEventExpires(t *testing.T) {
	runScript(t, func(d *scriptedDistrict) {
		d.sendEvent("b", node.StatusAgreed, 2)
		time.Sleep(85 * time.Millisecond)
		d.sendEvent("source at a", node.StatusAgreed, 2)
		d.checkSent("line agreed", "b agreed")
	})
}

func TestLongTimeoutDelaysAFeedByLessThanAHeartbeatInterval(t *testing.T) {
	runScriptWithTimeout(t, 10*time.Second, func(d *scriptedDistrict) {
		d.isSnapshot = true
		d.sendEvent("b", node.StatusAgreed, 2)
		time.Sleep(150 * time.Millisecond)
		d.checkSent("b unsettled")
	})
}

func TestUncoveredHeartbeatIsReplacedOrWithdrawnWithinTwoIntervals(t *testing.T) {
	runScript(t, func(d *scriptedDistrict) {
		time.Sleep(250 * time.Millisecond)
		d.sendEvent("b", node.StatusAgreed, 2)
		d.sendEvent("c", node.StatusAgreed, 3)
		time.Sleep(100 * time.Millisecond)
		d.checkSent()
		d.sendEvent("source at a", node.StatusAgreed, 2)
		d.sendEvent("b", node.StatusAgreed, 2)
		d.checkSent("line agreed", "b agreed")
		time.Sleep(100 * time.Millisecond)
		d.checkSent("c unsettled")
	})
}

func TestUnsettledSourceIsReplacedAndWhatItHadShownIsWithdrawn(t *testing.T) {
	runScript(t, func(d *scriptedDistrict) {
		time.Sleep(minSwitchInterval)
		d.sendEvent("source at a", node.StatusUnsettled, 5)
		d.sendEvent("c", node.StatusAgreed, 5)
		d.checkSent("line unsettled", "c agreed")
		time.Sleep(101 * time.Millisecond)
		d.sendEvent("b", node.StatusAgreed, 2)
		d.sendEvent("source at b", node.StatusAgreed, 2)
		d.checkSent("b agreed", "c unsettled", "line agreed")
	})
}

func TestSourceMovesOnlyToTheLargerSideOfAPartition(t *testing.T) {
	for aheadTiles, expectedSource := range map[string]string{"c": "source at a", "bc": "source at b"} {
		t.Run(aheadTiles, func(t *testing.T) {
			runScript(t, func(d *scriptedDistrict) {
				source := "source at a"
				for round := 0; round < 8 && d.feeds[source] != nil; round++ {
					d.sendEvent(source, node.StatusAgreed, 1)
					for _, tile := range "abc" {
						d.sendEvent(string(tile), node.StatusAgreed, uint64(1+strings.Count(aheadTiles, string(tile))))
					}
					time.Sleep(250 * time.Millisecond)
					synctest.Wait()
				}
				if len(d.feeds) != 4 || d.feeds[expectedSource] == nil {
					t.Errorf("the feeds are %v, expected the tiles' and %q", fmt.Sprint(d.feeds), expectedSource)
				}
			})
		})
	}
}
