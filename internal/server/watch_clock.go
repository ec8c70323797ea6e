package server

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
)

// newWatchOutput returns the output of a watch that starts now. Its header lets a client relate elapsed_ms to ReadClock.
func (s *Server) newWatchOutput(ctx context.Context, connection connect.StreamingHandlerConn, cancel context.CancelCauseFunc) *watchOutput {
	output := &watchOutput{server: s, call: getCall(ctx), connection: connection, startTime: s.backend.Now(), cancel: cancel}
	output.call.writer.Header().Set(sheafv1.WatchStartHeader, fmt.Sprintf("%d:%d", s.processID, output.startTime.Milliseconds()))
	return output
}

func (s *Server) handleReadClock(context.Context, *sheafv1.ReadClockRequest) (*sheafv1.ReadClockResponse, error) {
	// Rounding up can only make a watch's events look older.
	return &sheafv1.ReadClockResponse{ProcessId: s.processID, ClockMs: uint64((s.backend.Now() + time.Millisecond - 1).Milliseconds())}, nil
}
