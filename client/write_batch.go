package client

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync/atomic"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/platform/envelope"
)

// sendBatches is run for an address that does not upgrade connections. A proxy may buffer a request until
// its body ends, so each batch is a WriteStream call of its own, which starts when the previous one has ended.
func (c *connection) sendBatches(transport *transport) (isRefused bool, err error) {
	for frames := c.takeFrames(nil); len(frames) > 0; frames = c.takeFrames(nil) {
		var body []byte
		requestCount := 0
		for ; len(frames) > 0; requestCount++ {
			var frame multiplex.Frame
			frame, frames = multiplex.CutFrame(frames)
			body = append(envelope.AppendPrefix(body, 0, len(frame.Payload)), frame.Payload...)
		}
		if isRefused, err := c.sendBatch(transport, body, requestCount); err != nil {
			return isRefused, err
		}
	}
	return true, context.Cause(c.ctx)
}

func (c *connection) sendBatch(transport *transport, body []byte, requestCount int) (isRefused bool, err error) {
	var isConnected atomic.Bool
	ctx := httptrace.WithClientTrace(c.ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { isConnected.Store(true) }})
	url := transport.formatBaseURL(c.address) + sheafv1connect.SheafServiceWriteStreamProcedure
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return true, err
	}
	request.Header.Set("Content-Type", "application/grpc")
	request.Header.Set("Te", "trailers")
	response, err := endpointClient{transport, c.endpoint}.Do(request)
	if err != nil {
		return !isConnected.Load(), err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		responseCount, err := c.receiveBatch(response.Body)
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

// receiveBatch completes a write for each gRPC message of body, and returns io.EOF at its end.
func (c *connection) receiveBatch(body io.Reader) (responseCount int, err error) {
	var prefix [envelope.PrefixBytes]byte
	var data []byte
	var response sheafv1.WriteResponse
	for reader := bufio.NewReader(body); ; responseCount++ {
		if _, err := io.ReadFull(reader, prefix[:]); err != nil {
			return responseCount, err
		}
		flags, length := envelope.ParsePrefix(prefix[:])
		if flags != 0 || length > maxResponseBytes {
			return responseCount, fmt.Errorf("response frame has flags %#x and length %d, expected 0 and at most %d", flags, length, maxResponseBytes)
		}
		data = slices.Grow(data[:0], int(length))[:length]
		if _, err = io.ReadFull(reader, data); err == nil {
			err = c.completeWrite(c.writes.firstIndex, data, &response) // Only this goroutine changes firstIndex.
		}
		if err != nil {
			return responseCount, err
		}
	}
}
