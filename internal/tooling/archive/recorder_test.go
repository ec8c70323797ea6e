package archive

import (
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/archive/store"
)

var startTime = time.Date(2027, 1, 10, 8, 0, 0, 0, time.UTC)

// recording drives a recorder with a manual clock in milliseconds.
type recording struct {
	*recorder
	t      *testing.T
	path   string
	writer *store.Writer
	nowMs  int
	// origin is that of the next write.
	origin string
	// eventAge is that of the next event at its receipt.
	eventAge time.Duration
	// previousAgreedAgeMs is that of the next event.
	previousAgreedAgeMs uint32
	// readAge is the time from the start of the next event's read until its send.
	readAge time.Duration
}

func startRecording(t *testing.T) *recording {
	r := &recording{t: t, path: t.TempDir(), origin: "west"}
	r.recorder = newRecorder(func() time.Time { return convertMilliseconds(r.nowMs) }, 750*time.Millisecond, maxUnverifiedAge, time.Second)
	var err error
	r.writer, err = store.Open(r.path, store.Options{SegmentDuration: time.Hour, Logger: slog.New(slog.DiscardHandler)})
	r.checkNoError(err)
	t.Cleanup(func() { r.checkNoError(r.writer.Close()) })
	r.appendBatch(0)
	return r
}

func convertMilliseconds(count int) time.Time {
	return startTime.Add(time.Duration(count) * time.Millisecond)
}

func (r *recording) checkNoError(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *recording) appendBatch(nowMs int) {
	r.nowMs = nowMs
	batch, horizon, err := r.takeBatch(new(store.Batch))
	r.checkNoError(errors.Join(err, r.writer.Append(batch, horizon)))
}

// receiveEvent sends an agreed event of the overlap "a" if reason is unspecified. Its only cell has value, unless that is 0.
func (r *recording) receiveEvent(nowMs int, reason sheafv1.UnsettledReason, version uint64, value int64) {
	r.nowMs = nowMs
	event := &sheafv1.WatchEvent{Overlap: "a", Status: sheafv1.OverlapStatus_OVERLAP_STATUS_UNSETTLED, Reason: reason, Snapshot: value == 1}
	event.PreviousAgreedAgeMs, r.previousAgreedAgeMs = r.previousAgreedAgeMs, 0
	if reason == agreed {
		event.Status, event.Version = sheafv1.OverlapStatus_OVERLAP_STATUS_AGREED, version
		event.ExpiresInMs = uint32((r.readTimeout - r.readAge).Milliseconds())
	}
	if value != 0 {
		written := &sheafv1.Version{Origin: r.origin, Timestamp: 1}
		event.Cells = []*sheafv1.Cell{{Strip: "s", Field: "f", Key: "k", Value: client.Integer(value), Version: written}}
	}
	r.checkNoError(r.addEvent("west", event, func() time.Duration { return r.eventAge }))
}

func (r *recording) checkReplays(expectedByMs map[int]string) {
	r.t.Helper()
	reader, err := store.OpenReader(r.path)
	r.checkNoError(err)
	for atMs, expected := range expectedByMs {
		border, err := reader.Replay("a", convertMilliseconds(atMs), 0)
		r.checkNoError(err)
		actual := fmt.Sprintf("%s %s%.0d", border.Status, border.Reason, border.Version)
		for _, cell := range border.Cells {
			actual += fmt.Sprint(" = ", cell.Value.GetInteger())
		}
		if actual != expected {
			r.t.Errorf("at %d ms the replay is %q, expected %q", atMs, actual, expected)
		}
	}
}

const (
	agreed      = sheafv1.UnsettledReason_UNSETTLED_REASON_UNSPECIFIED
	timeout     = sheafv1.UnsettledReason_UNSETTLED_REASON_TIMEOUT
	unreachable = sheafv1.UnsettledReason_UNSETTLED_REASON_NODE_UNREACHABLE
)

func TestTimeIsAgreedOnlyBetweenTwoAgreedEvents(t *testing.T) {
	r := startRecording(t)
	r.receiveEvent(50, unreachable, 0, 0)
	r.receiveEvent(100, agreed, 7, 1)
	r.receiveEvent(350, agreed, 7, 0)
	r.receiveEvent(400, agreed, 8, 2)
	r.appendBatch(600)
	r.checkReplays(map[int]string{99: "unknown no_record", 100: "agreed 7 = 1", 399: "agreed 7 = 1", 400: "agreed 8 = 2", 401: "unknown no_record"})
	r.receiveEvent(750, timeout, 0, 3)
	r.receiveEvent(1000, agreed, 9, 0)
	r.receiveEvent(1250, agreed, 9, 0)
	r.receiveEvent(1750, unreachable, 0, 0)
	r.receiveEvent(1800, agreed, 10, 4)
	r.receiveEvent(1900, agreed, 10, 0)
	r.appendBatch(2000)
	r.checkReplays(map[int]string{
		400: "agreed 8 = 2", 401: "unsettled timeout = 2", 750: "unsettled timeout = 3", 999: "unsettled timeout = 3", 1250: "agreed 9 = 3",
		1251: "unknown no_contact", 1799: "unknown no_contact", 1800: "agreed 10 = 4", 1901: "unknown no_record",
	})
}

// A partition between two heartbeats may have delayed the other tile's write, and a replacement of the stream the watched tile's.
func TestTimeBeforeAWriteOfEitherTileIsAgreedOnlyNearAnEvent(t *testing.T) {
	r := startRecording(t)
	r.receiveEvent(100, agreed, 7, 1)
	r.receiveEvent(800, agreed, 7, 0)
	r.receiveEvent(1500, agreed, 8, 2)
	r.origin = "central"
	r.receiveEvent(1800, agreed, 9, 3)
	r.appendBatch(2400)
	r.receiveEvent(2500, agreed, 10, 4)
	r.appendBatch(2600)
	r.checkReplays(map[int]string{
		799: "agreed 7 = 1", 1149: "agreed 7 = 1", 1150: "unknown unverified = 1", 1499: "unknown unverified = 1", 1799: "agreed 8 = 2",
		2149: "agreed 9 = 3", 2150: "unknown unverified = 3", 2499: "unknown unverified = 3", 2500: "agreed 10 = 4",
	})
}

func TestChecksBetweenLongHeartbeatsExtendTheAgreedTime(t *testing.T) {
	r := startRecording(t)
	r.receiveEvent(100, agreed, 7, 1)
	r.previousAgreedAgeMs = 240
	r.receiveEvent(800, agreed, 8, 2)
	// The node was paused after its check at 1000 ms.
	r.previousAgreedAgeMs = 500
	r.receiveEvent(1500, agreed, 9, 3)
	r.previousAgreedAgeMs = 350
	r.receiveEvent(2200, timeout, 0, 0)
	r.appendBatch(2300)
	r.checkReplays(map[int]string{
		799: "agreed 7 = 1", 1349: "agreed 8 = 2", 1350: "unknown unverified = 2", 1850: "agreed 9 = 3", 1851: "unsettled timeout = 3",
	})
}

func TestTimeIsUnsettledOnlyNearATimelyUnsettledEvent(t *testing.T) {
	r := startRecording(t)
	r.receiveEvent(100, agreed, 7, 1)
	r.receiveEvent(800, timeout, 0, 0)
	r.receiveEvent(900, agreed, 7, 0)
	// The client reports an agreed event that has waited as a timeout.
	r.eventAge = 400 * time.Millisecond
	r.receiveEvent(1500, timeout, 0, 0)
	r.appendBatch(3000)
	r.checkReplays(map[int]string{
		101: "unknown unverified = 1", 449: "unknown unverified = 1", 450: "unsettled timeout = 1", 899: "unsettled timeout = 1",
		901: "unknown unverified = 1", 1500: "unknown unverified = 1", 1501: "unknown no_contact",
	})
}

func TestAgreedIntervalIsMeasuredFromTheSendTimeOfAnEvent(t *testing.T) {
	r := startRecording(t)
	r.receiveEvent(100, agreed, 7, 1)
	r.eventAge = 300 * time.Millisecond
	r.receiveEvent(420, agreed, 8, 2)
	r.appendBatch(600)
	r.eventAge = 0
	r.receiveEvent(700, agreed, 9, 3)
	r.appendBatch(800)
	r.checkReplays(map[int]string{
		419: "agreed 7 = 1", 469: "agreed 8 = 2", 470: "unknown unverified = 2", 699: "unknown unverified = 2", 700: "agreed 9 = 3",
	})
}

func TestAgreedIntervalIsMeasuredFromTheStartOfTheRead(t *testing.T) {
	r := startRecording(t)
	r.readAge = 300 * time.Millisecond
	r.receiveEvent(400, agreed, 7, 1)
	r.receiveEvent(700, agreed, 8, 2)
	r.appendBatch(710)
	r.readAge = 350 * time.Millisecond
	r.receiveEvent(1050, agreed, 9, 3)
	// The event has no expires_in_ms, so its read may have taken the whole timeout.
	r.readAge = r.readTimeout
	r.receiveEvent(1100, agreed, 10, 4)
	r.readAge = 5 * time.Millisecond
	r.receiveEvent(1200, agreed, 10, 0)
	r.appendBatch(1300)
	r.checkReplays(map[int]string{
		449: "agreed 7 = 1", 450: "unknown unverified = 1", 700: "agreed 8 = 2", 750: "unknown unverified = 2",
		1050: "unknown unverified = 3", 1100: "unknown unverified = 4", 1200: "agreed 10 = 4",
	})
}

// The archiver is paused for less than silenceTimeout, while a heartbeat and two writes wait in its socket.
func TestEventOlderThanMaxUnverifiedAgeIsNotAgreed(t *testing.T) {
	r := startRecording(t)
	r.receiveEvent(100, agreed, 7, 1)
	r.eventAge = 600 * time.Millisecond
	r.receiveEvent(800, agreed, 7, 0)
	r.receiveEvent(810, agreed, 8, 2)
	r.appendBatch(815)
	r.eventAge = 0
	r.receiveEvent(820, agreed, 9, 3)
	r.appendBatch(900)
	r.checkReplays(map[int]string{
		100: "agreed 7 = 1", 799: "unknown unverified = 1", 800: "unknown unverified = 1", 810: "unknown unverified = 2", 820: "agreed 9 = 3",
	})
}

// A pause of the archiver and a step forwards of its clock look the same.
func TestSilenceIsUnknownUntilTheSecondEvent(t *testing.T) {
	for _, appendsInSilence := range []bool{false, true} {
		r := startRecording(t)
		r.receiveEvent(100, agreed, 7, 1)
		r.receiveEvent(350, agreed, 7, 0)
		if appendsInSilence {
			r.appendBatch(4000)
			r.checkReplays(map[int]string{350: "agreed 7 = 1", 3000: "unknown no_contact"})
		}
		r.receiveEvent(5000, agreed, 8, 2)
		r.receiveEvent(5100, agreed, 8, 0)
		r.appendBatch(5200)
		r.checkReplays(map[int]string{350: "agreed 7 = 1", 351: "unknown no_contact", 5000: "unknown no_contact", 5100: "agreed 8 = 2"})
	}
}

func TestRemovedOverlapIsUnknownUntilItsNextSnapshot(t *testing.T) {
	r := startRecording(t)
	r.receiveEvent(100, agreed, 7, 1)
	r.receiveEvent(200, agreed, 8, 2)
	r.nowMs = 300
	r.loseContact([]string{"a"})
	r.removeOverlap("a")
	r.receiveEvent(400, agreed, 1, 1)
	r.appendBatch(500)
	r.checkReplays(map[int]string{200: "agreed 8 = 2", 201: "unknown no_contact", 300: "unknown removed", 400: "agreed 1 = 1"})
}

func TestClockThatGoesBackEndsTheRun(t *testing.T) {
	r := startRecording(t)
	r.receiveEvent(1000, agreed, 7, 1)
	r.appendBatch(1001)
	r.receiveEvent(950, agreed, 8, 2)
	r.receiveEvent(1010, agreed, 8, 0)
	r.appendBatch(1020)
	r.checkReplays(map[int]string{999: "unknown no_record", 1000: "agreed 7 = 1", 1002: "agreed 8 = 2"})
	r.nowMs = 500
	if err := r.addChanges([]*sheafv1.TileChanges{{Tile: "west"}}); !errors.Is(err, errClockWentBack) || r.batch.Len() > 0 {
		t.Errorf("the error is %v and the batch has %d bytes, expected %v and none", err, r.batch.Len(), errClockWentBack)
	}
}
