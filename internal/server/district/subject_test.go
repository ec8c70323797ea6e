package district

import (
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
)

func TestStripThatIsPrivateAndWideHasOneSender(t *testing.T) {
	const privateName = topology.PrivatePrefix + "line"
	w := &watch{sendersBySubject: map[string]*subjectSenders{}}
	private := &feed{tile: "a", overlaps: map[string]*watchedOverlap{privateName: {}}}
	wide := &feed{tile: "b", source: &wideStrip{name: "line", overlaps: map[*watchedOverlap]bool{{}: true}}}
	checkAdmission := func(from *feed, isSnapshot bool, expected [3]bool) {
		t.Helper()
		var event codec.WatchEvent
		event.Overlap, event.IsSnapshot = &topology.LocalOverlap{Name: map[*feed]string{private: privateName, wide: "b-c"}[from]}, isSnapshot
		isAdmitted, isContested, err := w.admitEvent(from, &event)
		if actual := [3]bool{isAdmitted, isContested, err != nil}; actual != expected {
			t.Fatalf("isAdmitted, isContested and the failure are %v, expected %v", actual, expected)
		}
	}
	agreed, contested, dropped, failed := [3]bool{true}, [3]bool{true, true}, [3]bool{}, [3]bool{2: true}
	checkAdmission(private, true, agreed)
	checkAdmission(wide, true, contested)
	checkAdmission(private, false, dropped)
	checkAdmission(private, true, failed)
	delete(private.overlaps, privateName)
	checkAdmission(wide, false, agreed)

	private.overlaps[privateName], wide.source.overlaps = new(watchedOverlap), nil
	checkAdmission(private, false, failed)
	checkAdmission(private, true, agreed)
	checkAdmission(wide, false, dropped)
}
