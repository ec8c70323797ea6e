package client

import (
	"context"
	"errors"
	"io"
	"time"

	"connectrpc.com/connect"
)

// minUploadBytesPerSecond is the rate that a node requires of the largest request. The buffers of sockets and proxies
// hide the progress of an upload, so a request is assumed to be in transit for as long as this rate needs.
const minUploadBytesPerSecond = 150_000

func estimateUploadTime(size int) time.Duration {
	return time.Duration(size) * time.Second / minUploadBytesPerSecond
}

type progressKey struct{}

// withProgressHandler makes the calls with the returned context call handle whenever a part of their response arrives.
func withProgressHandler(ctx context.Context, handle func()) context.Context {
	return context.WithValue(ctx, progressKey{}, handle)
}

func reportProgress(ctx context.Context) {
	if handle, hasHandler := ctx.Value(progressKey{}).(func()); hasHandler {
		handle()
	}
}

// progressBody is the body of the response to a request with ctx.
type progressBody struct {
	io.ReadCloser
	ctx context.Context
}

func (b progressBody) Read(buffer []byte) (int, error) {
	size, err := b.ReadCloser.Read(buffer)
	if size > 0 {
		reportProgress(b.ctx)
	}
	return size, err
}

var errSilence = errors.New("the node is silent")

// callWithTimeout fails call with deadline_exceeded once no part of its response has arrived for timeout.
func callWithTimeout[R any](ctx context.Context, timeout time.Duration, call func(context.Context) (R, error)) (R, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(timeout, func() { cancel(errSilence) })
	defer timer.Stop()
	result, err := call(withProgressHandler(ctx, func() { timer.Reset(timeout) }))
	if err != nil && !connect.IsWireError(err) && errors.Is(context.Cause(ctx), errSilence) {
		return result, newCodedError(connect.CodeDeadlineExceeded, "no response for %v: %w", timeout, context.DeadlineExceeded)
	}
	return result, normalizeError(ctx, err)
}
