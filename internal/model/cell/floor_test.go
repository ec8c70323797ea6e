package cell

import (
	"math/rand/v2"
	"testing"
)

// drawRegister returns a canonical register over few origins and timestamps, so that two draws often collide.
func drawRegister(random *rand.Rand) Register {
	var buffer []byte
	for origin := range TileID(3) {
		entry := Entry{Version: Version{origin + 1, random.Uint64N(6) + 1}}
		if random.IntN(2) == 0 {
			entry.Value, entry.Freshness = NewInteger(int64(entry.Timestamp)), Freshness{entry.Timestamp % 3, random.IntN(3) == 0}
		}
		if random.IntN(3) > 0 {
			buffer = appendEntry(buffer, entry)
		}
	}
	return Register(buffer).RaiseFloor(random.Uint64N(7) * random.Uint64N(2))
}

// classifyWrite returns what r says of one write: nothing (0), that it is live (1), or that it is dead (2).
func classifyWrite(r Register, version Version) int {
	for entry := range r.Entries() {
		if entry.Version == version && entry.IsLive() {
			return 1
		}
		if entry.Origin == version.Origin && entry.Timestamp >= version.Timestamp {
			return 2
		}
	}
	if version.Timestamp <= r.GetFloor() {
		return 2
	}
	return 0
}

func TestJoinWithFloorsIsALatticeInWhichDeadWritesStayDead(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 100_000 {
		a, b, c := drawRegister(random), drawRegister(random), drawRegister(random)
		joined := Join(a, b)
		if joined.Validate() != nil || joined != Join(b, a) || Join(joined, a) != joined || Join(joined, c) != Join(a, Join(b, c)) {
			t.Fatalf("the join of %x, %x and %x is not canonical, commutative, absorbing and associative", a, b, c)
		}
		version := Version{TileID(random.IntN(3) + 1), random.Uint64N(7) + 1}
		if actual, expected := classifyWrite(joined, version), max(classifyWrite(a, version), classifyWrite(b, version)); actual != expected {
			t.Fatalf("write %v has class %d in the join of %x and %x, expected %d", version, actual, a, b, expected)
		}
	}
}

func TestWriteOverAPurgedKeySurvivesItsFloor(t *testing.T) {
	purged := NewPurged(100)
	delta, version := purged.Write(1, 5, NewInteger(7))
	if joined := Join(purged, delta); !purged.IsEmpty() || joined.IsEmpty() || classifyWrite(joined, version) != 1 {
		t.Errorf("the write %v gives %x, expected it to be live", version, joined)
	}
}

func TestOmitKnownKeepsTheJoinAndKillsNoOtherWrite(t *testing.T) {
	random, omittedBytes := rand.New(rand.NewPCG(3, 3)), 0
	for range 100_000 {
		known, received := drawRegister(random), drawRegister(random)
		rest := received.OmitKnown(known)
		if omittedBytes += len(received) - len(rest); rest != "" && rest.Validate() != nil || Join(known, rest) != Join(known, received) || Join(received, rest) != received {
			t.Fatalf("%q without %q is %q, expected a part of it with the same join", received, known, rest)
		}
	}
	if omittedBytes == 0 {
		t.Fatal("no entry was omitted")
	}
}
