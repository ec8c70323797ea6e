package pairing

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/core/section/sectiontest"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

const (
	west, central = 0, 1
	// tunnelLength is the offset of central's reversed map.
	tunnelLength = 52000
	startWall    = 1 << 50
)

// sampledSide is one tile of the overlap of package sectiontest, which receives the readings of both.
type sampledSide struct {
	*sectiontest.Side
	*Sampler
	origins [2]cell.TileID
	// clockErrors is added to the timestamps of each tile.
	clockErrors [2]time.Duration
	// freshness is that of the next writes.
	freshness cell.Freshness
}

func newSampledSide(t *testing.T, name string) *sampledSide {
	s := &sampledSide{Side: sectiontest.NewSide(t, name)}
	s.Field.SupersedesOwn, s.Clock.Wall = true, startWall
	s.Sampler = NewSampler(s.Tile, &s.Clock)
	for _, member := range s.Strip.Members {
		s.origins[map[string]int{"west": west, "central": central}[member.Name]] = member.Origin
	}
	return s
}

func (s *sampledSide) advanceTime(duration time.Duration) {
	s.Clock.Now += duration
	s.Clock.Wall += uint64(duration.Microseconds())
}

func (s *sampledSide) writeValue(tile int, key string, value cell.Value) {
	c := s.GetCell(key)
	timestamp := c.Register().ComputeNextTimestamp(s.Clock.Wall + uint64(s.clockErrors[tile].Microseconds()))
	entry := cell.Entry{Version: cell.Version{Origin: s.origins[tile], Timestamp: timestamp}, Value: value, Freshness: s.freshness}
	s.Store.Join(section.Update{Cell: c, Register: cell.Register("").Supersede(entry)})
}

// report writes a position that is in overlap coordinates.
func (s *sampledSide) report(tile int, key string, position int64) {
	if tile == central {
		position = tunnelLength - position
	}
	s.writeValue(tile, key, cell.NewInteger(position))
}

func (s *sampledSide) checkPairs(t *testing.T, window time.Duration, expectedCount uint64, expectedMean float64) {
	t.Helper()
	s.ContinueScan(math.MaxInt)
	var actual Statistics
	for _, summary := range s.Summarize(window) {
		if actual = summary.Statistics; summary.IsReversed != [2]bool{false, true} {
			t.Errorf("IsReversed is %v, expected only the second", summary.IsReversed)
		}
	}
	if actual.Count != expectedCount || math.Abs(actual.Mean-expectedMean) > 1e-9 {
		t.Fatalf("the pairs of %v are %+v, expected %d with the mean %v", window, actual, expectedCount, expectedMean)
	}
}

func TestMovingTrainShowsOnlyTheBias(t *testing.T) {
	const bias, stepLength, interval = 2500, 500, 250 * time.Millisecond
	for _, name := range []string{"west", "central"} {
		for _, order := range [][]int{{west, central}, {central, west}} {
			for _, clockError := range []time.Duration{0, time.Hour, -time.Hour} {
				s := newSampledSide(t, name)
				s.clockErrors[map[string]int{"west": central, "central": west}[name]] = clockError
				for step := range int64(16) {
					for _, tile := range order {
						if tile == west && step < 10 || tile == central && step >= 6 {
							s.report(tile, "train", step*stepLength+int64(tile)*bias)
						}
						s.advanceTime(time.Millisecond)
					}
					s.advanceTime(interval)
				}
				s.writeValue(west, "train", cell.Deleted)
				s.writeValue(central, "train", cell.Deleted)
				expectedCount := uint64(4)
				// A wrong clock at west hides the time of the cell's first reading from central.
				if name == "central" && clockError != 0 && order[0] == west {
					expectedCount--
				}
				s.checkPairs(t, time.Minute, expectedCount, bias)
				if len(s.cells) != 0 {
					t.Errorf("the sampler keeps %d cells, expected none", len(s.cells))
				}
			}
		}
	}
}

func TestWindowSelectsPairsByTheirOlderReading(t *testing.T) {
	s := newSampledSide(t, "west")
	s.report(west, "signal", 100)
	s.advanceTime(40 * time.Second)
	s.report(central, "signal", 400)
	s.report(west, "train", 100)
	s.report(central, "train", 200)
	s.checkPairs(t, 10*time.Second, 1, 100)
	s.checkPairs(t, time.Minute, 2, 200)
	if skew := s.Summarize(time.Minute)[0].MeanSkew; skew != 20*time.Second {
		t.Errorf("the mean skew is %v, expected 20s", skew)
	}
	s.advanceTime(MaxWindow + time.Second)
	s.checkPairs(t, MaxWindow, 0, 0)
	s.report(west, "signal", 100)
	s.checkPairs(t, MaxWindow, 0, 0)
	s.report(central, "signal", 130)
	s.checkPairs(t, MaxWindow, 1, 30)
}

func TestNewSamplerPairsEachLoadedCellOnce(t *testing.T) {
	s := newSampledSide(t, "central")
	for _, key := range []string{"unchanged", "changed", "deleted"} {
		s.report(west, key, 100)
		s.report(central, key, 170)
	}
	s.report(west, "alone", 100)
	s.advanceTime(10 * time.Second)
	s.Sampler = NewSampler(s.Tile, &s.Clock)
	s.report(west, "changed", 9000)
	s.writeValue(west, "deleted", cell.Deleted)
	s.checkPairs(t, time.Minute, 3, 70)
	s.checkPairs(t, 5*time.Second, 0, 0)
}

func TestReadingsOfDifferentMomentsAreNotPaired(t *testing.T) {
	for _, test := range []struct {
		first, second cell.Freshness
		expectedCount uint64
	}{
		{cell.Freshness{IsExpired: true}, cell.Freshness{}, 0},
		{cell.Freshness{ObservedAtMs: 5000}, cell.Freshness{ObservedAtMs: 6000}, 0},
		{cell.Freshness{ObservedAtMs: 5999}, cell.Freshness{ObservedAtMs: 5000}, 1},
		{cell.Freshness{ObservedAtMs: 5000}, cell.Freshness{}, 1},
	} {
		s := newSampledSide(t, "west")
		s.freshness = test.first
		s.report(west, "train", 100)
		s.freshness = test.second
		s.report(central, "train", 100)
		s.checkPairs(t, time.Minute, test.expectedCount, 0)
		s.writeValue(west, "train", cell.Deleted)
		s.advanceTime(2 * MaxWindow)
		if s.checkPairs(t, MaxWindow, 0, 0); s.CountBytes() != 0 {
			t.Errorf("CountBytes is %d after the pairs have expired, expected 0", s.CountBytes())
		}
	}
}

func TestSeriesIsSmallAndItsWindowNearlyExact(t *testing.T) {
	var pairs series
	var times []time.Duration
	random := rand.New(rand.NewPCG(1, 1))
	for now := time.Duration(0); now < 2*MaxWindow; now += 100 * time.Millisecond {
		added := pair{time: now - time.Duration(random.ExpFloat64()*float64(time.Second)), difference: 1}
		pairs.addPair(added, now)
		if random.IntN(4) == 0 {
			pairs.removePair(added)
		} else {
			times = append(times, added.time)
		}
		if len(pairs) > 40 {
			t.Fatalf("the series has %d buckets at %v, expected at most 40", len(pairs), now)
		}
	}
	countSince := func(age time.Duration) (count uint64) {
		for _, pairTime := range times {
			if pairTime >= 2*MaxWindow-age {
				count++
			}
		}
		return count
	}
	for window := time.Second; window <= MaxWindow; window += window / 3 {
		lowest, highest := countSince(window), countSince(window+max(window/2, time.Second))
		if actual := pairs.summarizeSince(2*MaxWindow-window, 0).Count; actual < lowest || actual > highest {
			t.Errorf("the window of %v has %d pairs, expected %d to %d", window, actual, lowest, highest)
		}
	}
}

// reportAt writes a position that was observed at observedAtMs, counted from the start.
func (s *sampledSide) reportAt(tile int, key string, position, observedAtMs int64) {
	s.freshness.ObservedAtMs = uint64(startWall/1000 + observedAtMs)
	s.report(tile, key, position)
}

func TestDelayedReadingsArePairedByObservation(t *testing.T) {
	const stepCount, intervalMs, centimetresPerMs = 24, 250, 2
	for _, name := range []string{"west", "central"} {
		for _, delayedTile := range []int{west, central} {
			for _, delayStepCount := range []int64{0, 2, 3, 12} {
				for _, bias := range []int64{0, 300} {
					s := newSampledSide(t, name)
					for step := range int64(stepCount) {
						for tile := range 2 {
							observedAtMs := step * intervalMs
							if tile == delayedTile {
								observedAtMs -= delayStepCount * intervalMs
							}
							s.reportAt(tile, "train", centimetresPerMs*observedAtMs+int64(tile)*bias, observedAtMs)
						}
						s.advanceTime(intervalMs * time.Millisecond)
					}
					s.checkPairs(t, time.Minute, uint64(stepCount-delayStepCount), float64(bias))
					if summary := s.Summarize(time.Minute)[0]; summary.MeanSkew != 0 || summary.Drift != 0 {
						t.Errorf("the pairs are %+v, expected no skew and no drift", summary.Statistics)
					}
					s.writeValue(west, "train", cell.Deleted)
					if s.datedBytes != 0 {
						t.Errorf("datedBytes is %d after the deletion, expected 0", s.datedBytes)
					}
				}
			}
		}
	}
}

func TestDriftAccountsForMotionBetweenReadings(t *testing.T) {
	const skewMs, centimetresPerMs = 300, 2
	for _, name := range []string{"west", "central"} {
		for _, isDated := range []bool{false, true} {
			for _, sharedStepCount := range []int64{1, 5} {
				s := newSampledSide(t, name)
				reportNow := func(tile int) {
					nowMs := s.Clock.Now.Milliseconds()
					if isDated {
						s.reportAt(tile, "train", centimetresPerMs*nowMs, nowMs)
					} else {
						s.report(tile, "train", centimetresPerMs*nowMs)
					}
				}
				for step := range sharedStepCount {
					reportNow(west)
					s.advanceTime(skewMs * time.Millisecond)
					reportNow(central)
					if step == sharedStepCount-1 {
						s.writeValue(west, "train", cell.Deleted)
					}
					s.advanceTime(time.Second - skewMs*time.Millisecond)
				}
				reportNow(central)
				s.checkPairs(t, time.Minute, uint64(sharedStepCount), skewMs*centimetresPerMs)
				if drift := s.Summarize(time.Minute)[0].Drift; math.Abs(drift-skewMs*centimetresPerMs) > 1 || len(s.endedPairs) != 0 {
					t.Errorf("isDated %v, %d steps: the drift is %v with %d ended pairs, expected %d with none",
						isDated, sharedStepCount, drift, len(s.endedPairs), skewMs*centimetresPerMs)
				}
			}
		}
	}
}

func TestUndatedReadingsThatMoveOneWayMayDifferByADelay(t *testing.T) {
	const intervalMs = 250
	for _, test := range []struct {
		centimetresPerMs          []int64
		difference, expectedDrift int64
		isDated                   bool
	}{
		{[]int64{2, 2}, 1000, 1000, false},
		{[]int64{-2, -2}, 5000, 1000, false},
		{[]int64{2, 2}, 0, 0, false},
		{[]int64{2, -2}, 1000, 0, false},
		{[]int64{0, 0}, 1000, 0, false},
		{[]int64{2, 2}, 1000, 0, true},
	} {
		for _, name := range []string{"west", "central"} {
			s := newSampledSide(t, name)
			for nowMs := int64(0); nowMs < 10*intervalMs; nowMs += intervalMs {
				if test.isDated {
					s.freshness.ObservedAtMs = uint64(startWall/1000 + nowMs)
				}
				for key, speed := range test.centimetresPerMs {
					s.report(west, string(rune('a'+key)), speed*nowMs)
					s.report(central, string(rune('a'+key)), speed*nowMs+test.difference)
				}
				s.advanceTime(intervalMs * time.Millisecond)
			}
			if summary := s.Summarize(time.Minute)[0]; math.Abs(summary.Drift-float64(test.expectedDrift)) > 1 {
				t.Errorf("%+v: the pairs at %s are %+v, expected the drift %d", test, name, summary.Statistics, test.expectedDrift)
			}
		}
	}
}

func TestDatedReadingsWithoutAVelocityMayDifferByMotionAlone(t *testing.T) {
	for skewMs, expectedDrift := range map[int64]float64{0: 0, 10: 0, 11: 1000, 40: 1000, 500: 1000} {
		s := newSampledSide(t, "west")
		for _, key := range []string{"train-1", "train-2"} {
			s.reportAt(west, key, 0, 0)
			s.reportAt(central, key, 1000, skewMs)
		}
		// The second sampler is that of a new owner.
		for _, s.Sampler = range []*Sampler{s.Sampler, NewSampler(s.Tile, &s.Clock)} {
			s.checkPairs(t, time.Minute, 2, 1000)
			if drift := s.Summarize(time.Minute)[0].Drift; drift != expectedDrift {
				t.Errorf("the drift is %v at a skew of %d ms, expected %v", drift, skewMs, expectedDrift)
			}
		}
	}
}

func TestSimultaneousPairsDoNotHideTheMotionInOthers(t *testing.T) {
	s := newSampledSide(t, "west")
	for key, skewMs := range []int64{0, 0, 0, 500} {
		s.reportAt(west, string(rune('a'+key)), 0, 0)
		s.reportAt(central, string(rune('a'+key)), 2*skewMs, skewMs)
	}
	if summary := s.Summarize(time.Minute)[0]; summary.Mean != 250 || summary.Drift != 250 {
		t.Errorf("the pairs are %+v, expected a mean and a drift of 250", summary.Statistics)
	}
}

func TestLoadedReadingsMayDifferByMotionUntilTheNextReport(t *testing.T) {
	for _, name := range []string{"west", "central"} {
		for skewMs, expectedDrift := range map[time.Duration]float64{0: 0, 40: 1000, 400: 1000} {
			s := newSampledSide(t, name)
			s.report(west, "train", 0)
			s.advanceTime(skewMs * time.Millisecond)
			s.report(central, "train", 1000)
			s.advanceTime(2 * time.Second)
			s.Sampler = NewSampler(s.Tile, &s.Clock)
			s.checkPairs(t, time.Minute, 1, 1000)
			if drift := s.Summarize(time.Minute)[0].Drift; drift != expectedDrift {
				t.Errorf("the drift is %v at a skew of %d ms, expected %v", drift, skewMs, expectedDrift)
			}
			s.report(west, "train", 0)
			s.checkPairs(t, time.Minute, 1, 1000)
			if drift := s.Summarize(time.Minute)[0].Drift; drift != 0 {
				t.Errorf("the drift is %v after an unchanged reading, expected 0", drift)
			}
		}
	}
}

func TestValuesThatJumpBetweenReportsHaveNoDrift(t *testing.T) {
	s, random := newSampledSide(t, "west"), rand.New(rand.NewPCG(1, 1))
	for range 10 {
		position := random.Int64N(50_000)
		s.report(west, "signal", position)
		s.advanceTime(300 * time.Millisecond)
		s.report(central, "signal", position+2500)
		s.advanceTime(700 * time.Millisecond)
	}
	if summary := s.Summarize(time.Minute)[0]; summary.Mean != 2500 || summary.Drift > 1 {
		t.Errorf("the pairs are %+v, expected the mean 2500 and no drift", summary.Statistics)
	}
}

func TestDifferencesAreAveragedOnTheCircle(t *testing.T) {
	const modulus = 90_000
	for _, bias := range []int64{0, 22_500, 44_950, 45_000, -44_950} {
		s := newSampledSide(t, "west")
		s.Field.Modulus = modulus
		for key, noise := range []int64{-100, 100, -70, 70} {
			s.report(west, string(rune('a'+key)), 1000)
			s.report(central, string(rune('a'+key)), 1000+bias+noise)
		}
		if summary := s.Summarize(time.Minute)[0]; math.Remainder(summary.Mean-float64(bias), modulus) != 0 || summary.Variance > 100*100 {
			t.Errorf("the pairs are %+v, expected the mean %d and the variance of the noise", summary.Statistics, bias)
		}
	}
}
