package forward

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
)

func TestStartDeadlineAllowsForASlowerClock(t *testing.T) {
	reading := clockReading{processID: 7, remoteTime: 100 * time.Second, receiveTime: 10 * time.Second}
	if actual := reading.computeStartDeadline(15 * time.Second); actual.ProcessId != 7 || time.Duration(actual.ClockNs) != 104*time.Second {
		t.Errorf("start deadline is %v, expected 104 s of process 7", actual)
	}
}

func TestUnansweredWriteFailsOnlyOnceItCannotStart(t *testing.T) {
	const timeout, electionDuration = 2 * time.Second, 200 * time.Millisecond
	for name, test := range map[string]struct {
		laterProcessID   uint64
		hasElection      bool
		expectedDuration time.Duration
	}{
		"same process":      {1, false, timeout},
		"another owner":     {1, true, electionDuration},
		"restarted process": {2, false, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			handler := connect.NewUnaryHandlerSimple(sheafv1connect.ForwardServiceForwardWritesProcedure,
				func(_ context.Context, request *sheafv1.ForwardWritesRequest) (*sheafv1.ForwardWritesResponse, error) {
					if len(request.Requests) > 0 {
						panic(http.ErrAbortHandler)
					}
					return &sheafv1.ForwardWritesResponse{SendTime: &sheafv1.ProcessTime{ProcessId: test.laterProcessID}}, nil
				})
			c, startTime := newTestCall(t, map[string]http.Handler{"n0": handler}), time.Now()
			c.clocks.recordReading("n0", &sheafv1.ProcessTime{ProcessId: 1}, c.Now())
			if test.hasElection {
				time.AfterFunc(electionDuration, func() { c.setOwner("n1", 2) })
			}
			write := &Write{Deadline: c.Now() + timeout}
			_ = c.Write(t.Context(), []*Write{write}, nil)
			if _, isRefused := codec.ClassifyError(write.Err); write.Err == nil || isRefused || time.Since(startTime) != test.expectedDuration {
				t.Errorf("%s: error %v after %v, expected an unknown outcome after %v", name, write.Err, time.Since(startTime), test.expectedDuration)
			}
		})
	}
}
