package ingest

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sarnhold-transit/sheafstore/client"
)

func TestRoundWaitsForASlowTileButNotForAnUnavailableOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout, slow, retryTimeout = time.Second, 3 * time.Second, 10 * time.Second
		writes, errUnavailable := newLateWrites(timeout), errors.New("unavailable")
		for index, step := range []struct {
			pause, duration, expectedWait time.Duration
			err, expectedError            error
		}{
			{0, retryTimeout, timeout, errUnavailable, client.ErrUnknownOutcome},
			{0, 0, 0, nil, client.ErrRefused},
			{retryTimeout, slow, timeout, nil, client.ErrUnknownOutcome},
			{slow, slow, slow, nil, nil},
			{0, slow, slow, nil, nil},
			{0, 0, 0, nil, nil},
			{0, retryTimeout, timeout, errUnavailable, client.ErrUnknownOutcome},
		} {
			time.Sleep(step.pause)
			startTime := time.Now()
			err := writes.runWrite("west", func() error {
				time.Sleep(step.duration)
				return step.err
			})
			if wait := time.Since(startTime); wait != step.expectedWait || !errors.Is(err, step.expectedError) {
				t.Errorf("write %d has the error %v after %v, expected %v after %v", index, err, wait, step.expectedError, step.expectedWait)
			}
			if err := writes.runWrite("east", func() error { return nil }); err != nil {
				t.Errorf("another tile has the error %v, expected none", err)
			}
		}
		time.Sleep(retryTimeout)
	})
}

// K633.
func TestTileIsSlowUntilEachFeedHasHadARoundWithoutAWriteToIt(t *testing.T) {
	const timeout, slow = time.Second, 3 * time.Second
	for name, test := range map[string]struct {
		secondFeedAge   time.Duration
		isAuthoritative bool
		expectedWait    time.Duration
	}{
		"both feeds had a round": {0, true, timeout},
		"one feed had no round":  {time.Minute, true, slow},
		"one fetch failed":       {0, false, slow},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				writes := newLateWrites(timeout)
				measureWait := func() time.Duration {
					startTime := time.Now()
					_ = writes.runWrite("west", func() error {
						time.Sleep(slow)
						return nil
					})
					defer time.Sleep(slow)
					return time.Since(startTime)
				}
				measureWait()
				writes.forgetSlowTiles([]feedState{
					{resultTime: time.Now(), isAuthoritative: true},
					{resultTime: time.Now().Add(-test.secondFeedAge), isAuthoritative: test.isAuthoritative},
				})
				if actual := measureWait(); actual != test.expectedWait {
					t.Errorf("the round waited %v, expected %v", actual, test.expectedWait)
				}
			})
		})
	}
}
