package scenario

import (
	"errors"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/changes"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/core/retention"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

const evictingRetention = time.Minute

// startEvictingTile makes limited evict changes after the consumer's cursor. The others retain them.
func startEvictingTile(t *testing.T, selectLimited func(streamedTile) []*sim.Node) streamedTile {
	const freeBytes = 400_000
	s := startStreamedTile(t, func(config *node.Config) {
		config.ChangeRetentionBytes, config.ChangeRetention = 1<<30, evictingRetention
	})
	for _, limited := range selectLimited(s) {
		limited.SetFreeMemory(freeBytes)
	}
	for range 8 {
		s.overwriteKeys()
	}
	s.require(isOwner(s.a, "a") && s.a.StateMachine().Summarize().Retained.EvictedBytes > freeBytes, "the owner to evict segments")
	return s
}

// readFirstPage returns the first bytes or the error of a stream of the tile at a.
func (s streamedTile) readFirstPage(start changes.Start) (page changes.Page, err error) {
	reader := changes.Reader{Start: start}
	s.require(s.PollUntil(stepTimeout, 20*time.Millisecond, func() bool {
		if len(page.Data) > 0 || err != nil {
			return true
		}
		s.a.Submit(func(machine *node.Node) {
			page, err = machine.ReadChanges(s.a.Local.GetRouteByName("a"), &reader, 64<<10)
		})
		return false
	}), "a page or an error")
	return page, err
}

// K315.
func TestStreamWithoutACursorBeginsWithTheOldestChangeOfAnyReplica(t *testing.T) {
	s := startEvictingTile(t, func(s streamedTile) []*sim.Node { return []*sim.Node{s.a, s.b} })
	page, err := s.readFirstPage(changes.Start{})
	s.require(err == nil && page.Offset == 0, "a stream from the start of the log")
	s.requireStream(s.checker.NewConsumer())
}

// K315.
func TestStreamWithoutACursorBeginsAtABackupThatHasEvictedToo(t *testing.T) {
	for _, backupFreeBytes := range []int64{1_200_000, 3_000_000} {
		s := startEvictingTile(t, func(s streamedTile) []*sim.Node { return s.Nodes })
		s.a.SetFreeMemory(1_000_000)
		s.c.SetFreeMemory(backupFreeBytes)
		for range 32 {
			s.overwriteKeys()
		}
		page, _ := s.readFirstPage(changes.Start{})
		s.requireStream(s.checker.NewConsumer())
		evictedBytes := s.a.StateMachine().Summarize().Retained.EvictedBytes
		s.c.Crash()
		s.awaitOperation(s.DeclareLost(s.c.Machine.Name))
		ownPage, err := s.readFirstPage(changes.Start{})
		s.require(s.a.StateMachine().Summarize().Retained.EvictedBytes == evictedBytes, "the owner's floor to stay")
		s.require(err == nil && 0 < page.Offset && page.Offset < ownPage.Offset, "a stream from the floor of c, below that of the owner")
	}
}

// K315.
func TestReplicasKeepTheOldestSegmentsWhileAStreamBeginsWithThem(t *testing.T) {
	const limitBytes = 600_000
	s := startStreamedTile(t, func(config *node.Config) { config.ChangeRetentionBytes = limitBytes })
	s.a.SetFreeMemory(400_000)
	for range 8 {
		s.overwriteKeys()
	}
	first, _ := s.readFirstPage(changes.Start{})
	s.overwriteKeys()
	repeated, _ := s.readFirstPage(changes.Start{})
	s.require(first.Offset > 0 && repeated.Offset == first.Offset, "a backup to keep the first segment of the stream")
	s.PollUntil(10*time.Second, 100*time.Millisecond, func() bool {
		repeated, _ = s.readFirstPage(changes.Start{})
		return repeated.Offset > first.Offset
	})
	s.require(repeated.Offset > first.Offset, "further streams not to suspend the limit")
	s.RunFor(5 * time.Second)
	s.require(max(getRetainedBytes(s.b), getRetainedBytes(s.c)) <= limitBytes, "the backups to return to their limit")
}

// K386.
func TestStreamWaitsForADeadBackupOnlyUntilItsChangesHaveExpired(t *testing.T) {
	s := startEvictingTile(t, func(s streamedTile) []*sim.Node { return s.Nodes })
	s.c.Crash()
	for crashedAt := s.Now(); ; s.overwriteKeys() {
		_, err := s.readFirstPage(changes.Start{WaitsForReplicas: true})
		if err == nil {
			s.require(s.Now() >= crashedAt+evictingRetention, "the stream to wait for the whole retention")
			return
		}
		s.require(s.Now() < crashedAt+evictingRetention+10*time.Second, "the stream to begin after the retention")
	}
}

// K387.
func TestStreamThatPermitsGapsWaitsForASilentBackup(t *testing.T) {
	s := startEvictingTile(t, func(s streamedTile) []*sim.Node { return []*sim.Node{s.a, s.b} })
	fresh := s.checker.NewConsumer()
	s.consumer.MayBeTrimmed, fresh.MayBeTrimmed = true, true
	s.c.Pause()
	for _, consumer := range []*promise.Consumer{s.consumer, fresh} {
		s.require(!s.catchesUp(consumer, 5*time.Second), "the stream to wait")
	}
	s.c.Resume()
	for _, consumer := range []*promise.Consumer{s.consumer, fresh} {
		s.requireStream(consumer)
		s.require(consumer.CountGaps() == 0, "every change")
	}
}

// K387.
func TestWaitOfAStreamThatPermitsGapsCostsNoLaterChange(t *testing.T) {
	s := startStreamedTile(t, func(config *node.Config) { config.ChangeRetentionBytes = 600_000 })
	for range 8 {
		s.overwriteKeys()
	}
	before, _ := s.readFirstPage(changes.Start{})
	s.RunFor(5 * time.Second)
	s.c.Crash()
	_, err := s.readFirstPage(changes.Start{})
	s.require(errors.Is(err, retention.ErrOutOfReach), "the stream to wait while the owner drops nothing")
	s.overwriteKeys()
	page, err := s.readFirstPage(changes.Start{})
	s.require(err == nil && page.Offset == before.Offset && page.SkipsChanges, "a reported gap before all that the owner has had")
}

func TestRestartedOwnerDoesNotWaitForExpiredChanges(t *testing.T) {
	s := startStreamedTile(t, func(config *node.Config) { config.ChangeRetention = 30 * time.Second })
	for range 40 {
		s.overwriteKeys()
		s.requireStream(s.consumer)
	}
	s.a.Crash()
	s.startAll()
	s.electFor("a", s.a)
	s.c.Crash()
	page, err := s.readFirstPage(changes.Start{WaitsForReplicas: true})
	s.require(err == nil && page.Offset > 0, "a stream from the first change that has not expired")
}

// K315.
func TestCursorIsNotTrimmedWhileASilentBackupMayRetainIt(t *testing.T) {
	s := startEvictingTile(t, func(s streamedTile) []*sim.Node { return []*sim.Node{s.a, s.b} })
	page, _ := s.readFirstPage(changes.Start{})
	start := changes.Start{Cursor: changes.Cursor{LogID: page.LogID, Offset: 1}, WaitsForReplicas: true}
	s.c.Crash()
	_, err := s.readFirstPage(start)
	s.require(errors.Is(err, retention.ErrOutOfReach), "a passing error within the retention")
	for range 13 {
		s.RunFor(10 * time.Second)
		_, err = s.readFirstPage(start)
	}
	s.require(errors.Is(err, retention.ErrTrimmed) && !errors.Is(err, retention.ErrOutOfReach), "a final error after the retention")
}

// K384.
func TestCursorDoesNotWaitForABackupThatIsDeclaredLost(t *testing.T) {
	s := startEvictingTile(t, func(s streamedTile) []*sim.Node { return []*sim.Node{s.a, s.b} })
	page, _ := s.readFirstPage(changes.Start{})
	s.c.Crash()
	s.awaitOperation(s.DeclareLost(s.c.Machine.Name))
	requireFinalError := func() {
		_, err := s.readFirstPage(changes.Start{Cursor: changes.Cursor{LogID: page.LogID, Offset: 1}})
		s.require(errors.Is(err, retention.ErrTrimmed) && !errors.Is(err, retention.ErrOutOfReach), "a final error")
	}
	requireFinalError()
	s.a.Crash()
	s.a.Start()
	s.electFor("a", s.a)
	s.RunFor(settleTime)
	requireFinalError()
}

// K315.
func TestStreamWithoutACursorWaitsForASilentBackup(t *testing.T) {
	s := startEvictingTile(t, func(s streamedTile) []*sim.Node { return []*sim.Node{s.a, s.b} })
	start := changes.Start{WaitsForReplicas: true}
	s.c.Pause()
	_, err := s.readFirstPage(start)
	s.require(errors.Is(err, retention.ErrOutOfReach), "a passing error")
	s.c.Resume()
	s.RunFor(5 * time.Second)
	page, err := s.readFirstPage(start)
	s.require(err == nil && page.Offset == 0, "a stream from the start of the log")
}

// K315.
func TestStreamWithoutACursorDoesNotWaitIfTheOwnerHasEveryChange(t *testing.T) {
	s := startStreamedTile(t, func(config *node.Config) { config.ChangeRetention = 10 * time.Second })
	for range 30 {
		s.overwriteKeys()
		s.requireStream(s.consumer)
	}
	s.a.Crash()
	s.electFor("a", s.b)
	s.require(s.catchesUp(s.checker.NewConsumer(), time.Second), "a stream without a cursor to catch up")
}
