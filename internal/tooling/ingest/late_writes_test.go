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
