package client

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
)

func TestFragmentsWakeWaitingReadsAtALimitedRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startUnansweredConnection(t)
		waiting, err := c.startCall(new(sync.Pool), multiplex.KindReadOverlap, nil)
		if err != nil {
			t.Fatal(err)
		}
		const fragmentCount = 10 * fragmentReportsPerTimeout
		reportCount := 0
		for range fragmentCount {
			c.deliverFrame(multiplex.Frame{Kind: multiplex.KindFragment, CallID: waiting.id + 1})
			if waiting.takeFrames() {
				reportCount++
			}
			time.Sleep(c.responseTimeout / fragmentCount)
		}
		if reportCount != fragmentReportsPerTimeout {
			t.Errorf("%d fragments restarted a read's timeout %d times, expected %d", fragmentCount, reportCount, fragmentReportsPerTimeout)
		}
	})
}
