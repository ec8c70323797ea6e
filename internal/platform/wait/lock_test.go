package wait

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestLockAdmitsOneHolderWhileTheFakeClockAdvances(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const holderCount = 10
		var lock Lock
		var holders sync.WaitGroup
		startTime := time.Now()
		for range holderCount {
			holders.Go(func() {
				lock.Lock()
				defer lock.Unlock()
				time.Sleep(time.Second)
			})
		}
		holders.Wait()
		if actual, expected := time.Since(startTime), holderCount*time.Second; actual != expected {
			t.Errorf("the holders took %v, expected %v", actual, expected)
		}
	})
}
