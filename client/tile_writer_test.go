package client

import (
	"testing"
	"testing/synctest"
	"time"
)

// A new owner's announcement may arrive before the former owner's refusal, without which the outcome is unknown.
func TestSingleAttemptAwaitsTheResponseOfAReplacedTarget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, replaced := startUnansweredConnection(t), &target{}
		close(c.opened)
		writer := &tileWriter{client: &Client{config: Config{DisableRetries: true}, ctx: t.Context()}, target: replaced, connection: c, attemptCount: 1}
		request := &writeRequest{target: replaced}
		c.startWrite(request)
		go writer.abandonAttempts(replaced)
		time.Sleep(redirectTimeout - 1)
		if actual, err := c.removeAttempt(0, true); actual != request {
			t.Errorf("the attempt was abandoned before redirectTimeout, with error %v", err)
		}
	})
}
