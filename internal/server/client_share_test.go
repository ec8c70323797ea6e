package server

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestCallsAndMessagesTogetherTakeAThirdOfTheMemoryLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const memoryLimit, callBytes, remainingBytes = 240 << 20, 59 << 20, 21 << 20
		l := newLimits(1024, memoryLimit)
		requireNoError(t, l.callBytes.Reserve(callBytes))
		isEvicted := make(chan struct{})
		response := l.responseBytes.NewAccount(func() uint64 { return 0 }, func() { close(isEvicted) })
		requireNoError(t, response.Reserve(remainingBytes))
		for name, reserve := range map[string]func(int) error{
			"call": l.callBytes.Reserve, "write": l.pendingWriteBytes.Reserve, "request": l.receivingBytes.Reserve, "response": response.Reserve,
		} {
			if err := reserve(1); err == nil || !strings.Contains(err.Error(), "client_bytes") {
				t.Fatalf("one more byte of a %s returned %v, expected a refusal by client_bytes", name, err)
			}
		}
		watch := l.watchEventBytes.NewAccount(func() uint64 { return 0 }, nil)
		requireNoError(t, watch.WaitAndAdd(t.Context(), 1))
		if !watch.CheckExhausted() {
			t.Error("a second watch event is admitted, expected it to wait")
		}
		<-isEvicted
		response.Close()
		requireNoError(t, l.pendingWriteBytes.Reserve(1))
		time.Sleep(time.Second) // The scans for stalled accounts end.
	})
}
