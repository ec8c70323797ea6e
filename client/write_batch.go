package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"

	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
)

// sendBatches is run for an address that does not upgrade connections. A proxy may buffer a request until
// its body ends, so each batch is a WriteStream call of its own, which starts when the previous one has ended.
func (s *writeStream) sendBatches(ctx context.Context, transport *transport) (isRefused bool, err error) {
	for {
		frames, requestCount := s.takeBatch()
		if requestCount == 0 {
			return true, context.Cause(ctx)
		}
		if isRefused, err := s.sendBatch(ctx, transport, frames, requestCount); err != nil {
			return isRefused, err
		}
	}
}

// takeBatch waits for released requests, and returns the first and those that fit in maxSendBufferBytes.
// It returns none if the stream is closed.
func (s *writeStream) takeBatch() (frames []byte, requestCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.waitUntilReleased()
	size := 0
	for released := s.unsent.Bytes()[:s.releasedBytes]; size < len(released); requestCount++ {
		frameSize := measureFrame(released[size:])
		if size > 0 && size+frameSize > maxSendBufferBytes {
			break
		}
		size += frameSize
	}
	s.releasedBytes -= size
	return bytes.Clone(s.unsent.Next(size)), requestCount
}

func (s *writeStream) sendBatch(ctx context.Context, transport *transport, frames []byte, requestCount int) (isRefused bool, err error) {
	var isConnected atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { isConnected.Store(true) }})
	url := transport.formatBaseURL(s.address) + sheafv1connect.SheafServiceWriteStreamProcedure
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(frames))
	if err != nil {
		return true, err
	}
	request.Header.Set("Content-Type", "application/grpc")
	request.Header.Set("Te", "trailers")
	response, err := endpointClient{transport, s.endpoint}.Do(request)
	if err != nil {
		return !isConnected.Load(), err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		responseCount, err := s.receiveResponses(response.Body)
		if responseCount == requestCount {
			return false, nil
		}
		if !errors.Is(err, io.EOF) {
			return false, err
		}
	}
	refusal := decodeRefusal(response)
	return refusal != nil, cmp.Or(refusal, errors.New("write stream ended: "+describeResponse(response)))
}
