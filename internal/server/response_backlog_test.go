package server

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/server/quota"
)

func TestResponseBacklogWaitsAtItsBounds(t *testing.T) {
	const responseBytes = 1 << 10
	appendResponse := func(data []byte, _ *pendingWrite) []byte {
		return append(data, make([]byte, responseBytes-backlogPrefixBytes)...)
	}
	for isMemoryExhausted, expectedBytes := range map[bool]int{false: maxBacklogBytes, true: backlogPartBytes} {
		synctest.Test(t, func(t *testing.T) {
			memory := newLimits(1024, 0).responseBytes
			if isMemoryExhausted {
				memory.Usage.Add(memory.Capacity)
			}
			account := memory.NewAccount(new(quota.Progress).Load, nil)
			defer time.Sleep(time.Minute) // The scan for stalled accounts must end.
			defer account.Close()
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			backlog, writes := newResponseBacklog(account), make([]*pendingWrite, 1)
			for range expectedBytes / responseBytes {
				requireNoError(t, backlog.appendResponses(ctx, writes, appendResponse))
			}
			if err := backlog.appendResponses(ctx, writes, appendResponse); !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("an append behind %d unsent bytes returned %v, expected it to wait", expectedBytes, err)
			}
		})
	}
}
