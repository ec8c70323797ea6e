package cell

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func expireAll(r Register) Register { return r.Expire(func(Version) bool { return true }) }

func TestExpiryHidesNoConcurrentRefresh(t *testing.T) {
	first, _ := Register("").Write(1, 100, NewInteger(7))
	for _, origin := range []TileID{1, 2} {
		refresh, _ := first.Write(origin, 190, NewInteger(8))
		if actual, expected := Join(expireAll(first), refresh), Join(first, refresh); actual != expected {
			t.Errorf("an expiry and a refresh by origin %d give %x, expected %x", origin, actual, expected)
		}
	}
}

func TestExpiryOfAValueBelowTheFloorKeepsTheValue(t *testing.T) {
	fresh, _ := Register("").Write(1, 100, NewInteger(7))
	expected := expireAll(fresh).RaiseFloor(500)
	for _, actual := range []Register{Join(fresh.RaiseFloor(500), expireAll(fresh)), Join(fresh, expected), Join(fresh.RaiseFloor(500), expected)} {
		if actual != expected {
			t.Errorf("the join is %x, expected the expired value in %x", actual, expected)
		}
	}
}

func TestVisitExpiringChangesListsEachOriginThatDiffers(t *testing.T) {
	findTimestamp := func(r Register, origin TileID) uint64 {
		return r.Filter(func(e Entry) bool { return e.Origin == origin && e.CanExpire() }).Summarize().MaxTimestamp
	}
	random := rand.New(rand.NewPCG(4, 4))
	for range 20_000 {
		previous, next := drawRegister(random), drawRegister(random)
		var actual, expected []Version
		next.VisitExpiringChanges(previous, func(version Version) { actual = append(actual, version) })
		for origin := range TileID(4) {
			if timestamp := findTimestamp(next, origin); timestamp != findTimestamp(previous, origin) {
				expected = append(expected, Version{origin, timestamp})
			}
		}
		if !slices.Equal(actual, expected) {
			t.Fatalf("the changes from %x to %x are %v, expected %v", previous, next, actual, expected)
		}
	}
}

func TestFlagsOnEntriesWithoutAValueAreMalformed(t *testing.T) {
	for _, entry := range []Entry{
		{Version{1, 1}, Value{}, Freshness{IsExpired: true}},
		{Version{1, 1}, Value{}, Freshness{ObservedAtMs: 1}},
		{Version{1, 1}, Deleted, Freshness{IsExpired: true}},
	} {
		if Register(appendEntry(nil, entry)).Validate() == nil {
			t.Errorf("%+v is valid, expected ErrMalformed", entry)
		}
	}
}
