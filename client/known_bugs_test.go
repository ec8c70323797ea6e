//go:build knownbugs

package client_test

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

// K132, which test/knownbugs expects to fail.
// The node declines the upgrade, as a proxy does, so a batch leaves only when the previous one has been answered.
func TestWriteBehindAnUnansweredBatchIsNotSentAfterRetryTimeout(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		const retryTimeout = 300 * time.Millisecond
		node, received, released := startFakeNode(t), make(chan struct{}), make(chan struct{})
		delayFirstResponse := sync.OnceFunc(func() {
			close(received)
			<-released
		})
		node.update(func() {
			node.chooseFault = func(*sheafv1.WriteRequest) fault {
				delayFirstResponse()
				return faultNone
			}
		})
		store := node.connect(t, client.Config{RetryTimeout: retryTimeout, ResponseTimeout: time.Minute})
		startWrite := func(value int64) <-chan error {
			outcome := make(chan error, 1)
			store.WriteAsync(t.Context(), tileName, []*sheafv1.Write{newWrite("k", value)}, func(_ []*sheafv1.WriteResult, err error) { outcome <- err })
			return outcome
		}
		first := startWrite(1)
		<-received
		second := startWrite(2)
		time.Sleep(2 * retryTimeout)
		close(released)
		if err := <-second; !errors.Is(err, client.ErrRefused) {
			t.Errorf("the expired write ended with %v, expected ErrRefused", err)
		}
		if err := errors.Join(<-first, <-startWrite(3)); err != nil {
			t.Error(err)
		}
		if actual, expected := node.getHistory("k"), []int64{1, 3}; !slices.Equal(actual, expected) {
			t.Errorf("the history is %v, expected %v", actual, expected)
		}
	})
}
