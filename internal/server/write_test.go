package server

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

const validWrite = `{"strip": "west-tunnel", "field": "position", "key": "train", "value": {"integer": "2000"}}`

// formatRequest returns a request to tile "west" whose first write is valid.
func formatRequest(secondWrite string) string {
	return `{"tile": "west", "writes": [` + validWrite + `, ` + secondWrite + `]}`
}

func formatValue(field, value string) string {
	return formatRequest(`{"strip": "line-a", "field": "` + field + `", "key": "k", "value": ` + value + `}`)
}

func TestBadWritesAreRefusedByNameAndChangeNothing(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startCluster(t).west
		stream, err := west.client.WriteStream(t.Context())
		requireNoError(t, err)
		const invalid, notFound = connect.CodeInvalidArgument, connect.CodeNotFound
		for _, test := range []struct {
			body string
			code connect.Code
			text string
		}{
			{`{"tile": "nowhere", "writes": [` + validWrite + `]}`, notFound, `tile "nowhere"`},
			{`{"tile": "east", "writes": [` + validWrite + `]}`, notFound, `tile "east" has no strip "west-tunnel"`},
			{`{"tile": "west", "afterSequences": ["1"], "writes": [` + validWrite + `]}`, invalid, "afterSequences"},
			{`{"tile": "west", "producerId": "p", "sequence": "2", "afterSequences": [` + strings.Repeat(`"1",`, 128) + `"1"], "writes": [` + validWrite + `]}`, invalid, "128 sequences"},
			{`{"tile": "west"}`, invalid, "writes is empty"},
			{`{"tile": "west", "sequence": "1", "writes": [` + validWrite + `]}`, invalid, "producerId and sequence"},
			{`{"tile": "west", "producerId": "p", "writes": [` + validWrite + `]}`, invalid, "producerId and sequence"},
			{`{"tile": "west", "sequence": "1", "producerId": "` + strings.Repeat("p", 257) + `", "writes": [` + validWrite + `]}`, invalid, "256 bytes"},
			{formatRequest(`{"strip": "east-bridge", "field": "note", "key": "k", "delete": true}`), notFound, `writes[1]: tile "west" has no strip "east-bridge"`},
			{formatRequest(`{"strip": "line-a", "field": "speed", "key": "k", "delete": true}`), notFound, `field "speed"`},
			{formatRequest(`{"strip": "line-a", "field": "note", "delete": true}`), invalid, "key is empty"},
			{formatRequest(`{"strip": "line-a", "field": "note", "key": "` + strings.Repeat("k", 257) + `", "delete": true}`), invalid, "256 bytes"},
			{formatRequest(`{"strip": "line-a", "field": "note", "key": "k"}`), invalid, "exactly one of value and delete"},
			{formatValue("note", `{"text": ""}, "delete": true`), invalid, "exactly one of value and delete"},
			{formatValue("note", `{}`), invalid, "type none"},
			{formatValue("note", `{"text": "`+strings.Repeat("t", 64<<10+1)+`"}`), invalid, "64 KiB"},
			{formatValue("occupancy", `{"integer": "1"}`), invalid, `field "occupancy" has type number`},
			{formatValue("occupancy", `{"number": "NaN"}`), invalid, "NaN"},
			{formatValue("occupancy", `{"number": "-Infinity"}`), invalid, "finite"},
			{formatValue("position", `{"integer": "9007199254740993"}`), invalid, "2^53"},
			{formatValue("position", `{"integer": "-9223372036854775808"}`), invalid, "2^53"},
			{formatValue("signal-offset", `{"integer": "90000"}`), invalid, "modulus 90000"},
			{formatValue("signal-offset", `{"integer": "-1"}`), invalid, "modulus 90000"},
			{formatRequest(strings.Repeat(validWrite+",", 9999) + validWrite), invalid, "10000 writes"},
			{formatRequest(strings.Repeat(`{"value": {"text": "`+strings.Repeat("t", 64<<10)+`"}},`, 64) + validWrite), invalid, "4 MiB"},
			{formatValue("note", `{"text": ""}, "precondition": {"versions": [{"timestamp": "1", "origin": "nowhere"}]}`), connect.CodeFailedPrecondition, "precondition"},
		} {
			west.callJSON(t, "Write", test.body).checkRefusal(t, test.code, test.text)
			request := parseJSON(t, new(sheafv1.WriteRequest), test.body)
			_, err := west.client.Write(t.Context(), request)
			checkGRPCRefusal(t, err, test.code, test.text)
			requireNoError(t, stream.Send(request))
			response, err := stream.Receive()
			requireNoError(t, err)
			if response.Outcome != sheafv1.WriteOutcome_WRITE_OUTCOME_REFUSED || response.Error.GetCode() != test.code.String() || !strings.Contains(response.Error.GetMessage(), test.text) {
				t.Errorf("stream response %v, expected a refusal with %s and %q", response, test.code, test.text)
			}
		}
		for body, expectedText := range map[string]string{
			formatValue("note", `{"text": ""}, "precondtion": {}`): "precondtion",
			formatValue("position", `{"integer": 1.5}`):            "1.5",
			`{"tile": "west", "writes": [` + validWrite:            "EOF",
		} {
			west.callJSON(t, "Write", body).checkRefusal(t, invalid, expectedText)
		}
		if result := west.callJSON(t, "Write", formatRequest(validWrite), "Content-Type", "text/plain"); result.status != http.StatusUnsupportedMediaType || result.header.Get(sheafv1.OutcomeHeader) != "refused" {
			t.Errorf("text/plain gave %+v, expected a refusal with status 415", result)
		}
		if cells := west.readLocalCells(t); len(cells) != 0 {
			t.Errorf("the tile holds %v, expected nothing", cells)
		}
		requireNoError(t, stream.CloseRequest())
		west.waitUntilIdle(t)
	})
}

func TestCompressedRequestIsLimitedAfterDecompression(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startCluster(t).west
		client := sheafv1connect.NewSheafServiceClient(west.grpcClient, west.url, connect.WithGRPC(), connect.WithSendGzip())
		_, err := client.Write(t.Context(), newWestRequest(newNoteWrite("k", strings.Repeat("t", codec.MaxRequestBytes))))
		checkGRPCRefusal(t, err, connect.CodeInvalidArgument, fmt.Sprint(codec.MaxRequestBytes))
		_, err = client.Write(t.Context(), newWestRequest(newNoteWrite("k", "t")))
		requireNoError(t, err)
	})
}

func TestJSONWriteCommitsWithoutOutcomeHeader(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startCluster(t).west
		result := west.callJSON(t, "Write", "\ufeff"+formatRequest(validWrite)+"\r\n", "Content-Type", "application/json; charset=UTF-8")
		response := parseJSON(t, new(sheafv1.WriteResponse), result.body)
		if len(response.Results) != 2 || result.header.Get(sheafv1.OutcomeHeader) != "" || response.Outcome != sheafv1.WriteOutcome_WRITE_OUTCOME_COMMITTED {
			t.Fatalf("result %+v, expected two committed writes and no %s", result, sheafv1.OutcomeHeader)
		}
		if first, second := response.Results[0], response.Results[1]; first.Version.Origin != "west" || len(second.Supersedes) != 1 || !proto.Equal(second.Supersedes[0], first.Version) {
			t.Errorf("results %v, expected the second to supersede the first", response.Results)
		}
	})
}

func TestRepeatedSequenceReturnsTheFirstResult(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		cluster := startCluster(t)
		central := cluster.central.commitWrites(t, newPositionWrite("b", 1)).Results[0].Version
		cluster.west.readAgreed(t)
		request := newWestRequest(newPositionWrite("a", 1), newPositionWrite("b", 2))
		request.Writes[1].Precondition = &sheafv1.Precondition{Versions: []*sheafv1.Version{central}}
		request.ProducerId, request.Sequence = "gateway", new(uint64(0))
		expected, err := cluster.west.client.Write(t.Context(), request)
		requireNoError(t, err)
		actual, err := cluster.west.client.Write(t.Context(), request)
		requireNoError(t, err)
		if !proto.Equal(actual, expected) || !proto.Equal(actual.Results[1].Supersedes[0], central) {
			t.Errorf("the repetition returned %v, expected %v superseding %v", actual, expected, central)
		}
		request.Writes[0] = newPositionWrite("a", 3)
		_, err = cluster.west.client.Write(t.Context(), request)
		if failure, _ := errors.AsType[*connect.Error](err); failure == nil || failure.Code() != connect.CodeAlreadyExists || failure.Meta().Get(sheafv1.OutcomeHeader) != "refused" {
			t.Errorf("the sequence with another value returned %v, expected a refusal with already_exists", err)
		}
	})
}

func TestWriteWithoutBackupsIsUnknownAndThenRefused(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startCluster(t).west
		// The network fails between the request's submission and its first datagram.
		resume, outcome := west.pauseEventLoop(t), make(chan error)
		go func() {
			_, err := west.client.Write(t.Context(), newWestRequest(newPositionWrite("k", 1)))
			outcome <- err
		}()
		waitUntil(t, "the write is pending", func() bool { return west.server.limits.pendingWriteBytes.Usage.Load() > 0 })
		west.isIsolated.Store(true)
		resume()
		if failure, _ := errors.AsType[*connect.Error](<-outcome); failure == nil || failure.Code() != connect.CodeUnavailable || failure.Meta().Get(sheafv1.OutcomeHeader) != "" {
			t.Errorf("error %v, expected unavailable without %s", failure, sheafv1.OutcomeHeader)
		}
		waitUntil(t, "a write is refused", func() bool {
			result := west.callJSON(t, "Write", formatRequest(validWrite))
			result.checkError(t, connect.CodeUnavailable, "")
			return result.header.Get(sheafv1.OutcomeHeader) == "refused"
		})
		if result := west.sendHTTP(t, "/readyz", ""); result.status != http.StatusServiceUnavailable || !strings.Contains(result.body, "read_only") {
			t.Errorf("/readyz gave %+v, expected status 503 and the state", result)
		}
	})
}

func TestWriteStreamAnswersInOrderAndSurvivesErrors(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startCluster(t).west
		const requestCount, errorInterval = 20_000, 7
		for name, options := range map[string][]connect.ClientOption{"grpc": {connect.WithGRPC()}, "json": {connect.WithProtoJSON()}} {
			stream, err := sheafv1connect.NewSheafServiceClient(west.grpcClient, west.url, options...).WriteStream(t.Context())
			requireNoError(t, err)
			go func() {
				defer func() { _ = stream.CloseRequest() }()
				for index := range requestCount {
					request := newWestRequest(newPositionWrite(name, int64(index)))
					if index%errorInterval == 1 {
						request.Tile = fmt.Sprint(index)
					}
					if stream.Send(request) != nil {
						return
					}
				}
			}()
			var previous *sheafv1.Version
			for index := range requestCount {
				response, err := stream.Receive()
				requireNoError(t, err)
				if index%errorInterval == 1 {
					if expected := fmt.Sprintf(`unknown tile "%d"`, index); response.Error.GetMessage() != expected {
						t.Fatalf("response %d is %v, expected %s", index, response, expected)
					}
					continue
				}
				if len(response.Results) != 1 || previous != nil && !proto.Equal(response.Results[0].Supersedes[0], previous) {
					t.Fatalf("response %d is %v, expected it to supersede %v", index, response, previous)
				}
				previous = response.Results[0].Version
			}
			if _, err := stream.Receive(); !errors.Is(err, io.EOF) || stream.ResponseHeader().Get(sheafv1.OutcomeHeader)+stream.ResponseTrailer().Get(sheafv1.OutcomeHeader) != "" {
				t.Errorf("the stream ended with %v, expected EOF and no %s", err, sheafv1.OutcomeHeader)
			}
		}
		west.waitUntilIdle(t)
	})
}

// sendBurst sends requestCount requests of 60 KiB on a new stream, and returns it for their responses.
func sendBurst(t *testing.T, member *testNode, requestCount int) *connect.BidiStreamForClientSimple[sheafv1.WriteRequest, sheafv1.WriteResponse] {
	stream, err := member.client.WriteStream(t.Context())
	requireNoError(t, err)
	request := newWestRequest(newNoteWrite("k", strings.Repeat("t", 60<<10)))
	go func() {
		for range requestCount {
			if stream.Send(request) != nil {
				return
			}
		}
		_ = stream.CloseRequest()
	}()
	return stream
}

func TestWriteStreamStopsReadingAtItsLimit(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startCluster(t).west
		resume, pending := west.pauseEventLoop(t), &west.server.limits.pendingWriteBytes.Usage
		const requestCount = 150
		stream := sendBurst(t, west, requestCount)
		waitUntil(t, "the stream is full", func() bool { return pending.Load() >= maxStreamPendingBytes })
		west.callJSON(t, "GetTopology", "{}")
		if actual := pending.Load(); actual > maxStreamPendingBytes+largeMessageBytes {
			t.Errorf("%d bytes are pending, expected at most one request above %d", actual, maxStreamPendingBytes)
		}
		resume()
		for range requestCount {
			_, err := stream.Receive()
			requireNoError(t, err)
		}
		west.waitUntilIdle(t)
	})
}

func TestStreamsShareOneWindowAndAreNotRefused(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startCluster(t).west
		resume, limit := west.pauseEventLoop(t), west.server.limits.pendingWriteBytes
		const streamCount, requestCount = 32, 40
		request := encodeRequest(t, newNoteWrite("k", strings.Repeat("t", 60<<10)))
		var streams []*testConnection
		for range streamCount {
			stream := west.upgradeConnection(t)
			streams = append(streams, stream)
			go func() { _, _ = stream.Write(bytes.Repeat(request, requestCount)) }()
		}
		waitUntil(t, "the window is full", func() bool { return limit.Usage.Load() >= sharedPendingBytes })
		// A stream that has nothing pending is still read.
		quiet := west.upgradeConnection(t)
		quiet.sendBytes(t, encodeRequest(t))
		quiet.checkResponse(t, "invalid_argument", 0)
		if usage := limit.Usage.Load(); usage > sharedPendingBytes+streamCount*2*minStreamPendingBytes || limit.RefusalCount.Load() > 0 {
			t.Errorf("%d bytes are pending after %d refusals, expected about %d and none", usage, limit.RefusalCount.Load(), sharedPendingBytes)
		}
		resume()
		var readers sync.WaitGroup
		for _, stream := range streams {
			readers.Go(func() {
				for range requestCount {
					stream.receiveResponse(t)
				}
			})
		}
		readers.Wait()
	})
}

func TestBurstIsRefusedAtTheNodeLimitAndWritesResume(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startCluster(t).west
		resume, limit := west.pauseEventLoop(t), west.server.limits.pendingWriteBytes
		// Only what each stream admits at least can exceed the limit, so this leaves room for a few streams.
		const roomBytes, requestCount = 1 << 20, 3
		requireNoError(t, limit.Reserve(maxPendingWriteBytes-roomBytes))
		var streams []*connect.BidiStreamForClientSimple[sheafv1.WriteRequest, sheafv1.WriteResponse]
		for range 20 {
			streams = append(streams, sendBurst(t, west, requestCount))
		}
		waitUntil(t, "the limit refuses", func() bool { return limit.RefusalCount.Load() > 0 })
		_, err := west.client.Write(t.Context(), newWestRequest(newNoteWrite("k", strings.Repeat("t", 64<<10)), newNoteWrite("l", strings.Repeat("t", 64<<10))))
		checkGRPCRefusal(t, err, connect.CodeResourceExhausted, limit.Name)
		limit.Release(maxPendingWriteBytes - roomBytes)
		resume()
		for _, stream := range streams {
			for range requestCount {
				_, err := stream.Receive()
				requireNoError(t, err)
			}
		}
		west.waitUntilIdle(t)
		waitUntil(t, "a write commits", func() bool { return west.callJSON(t, "Write", formatRequest(validWrite)).status == http.StatusOK })
	})
}

func TestStalledRequestsAreLimited(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startCluster(t).west
		limit := west.server.limits.receivingBytes
		var bodies []*io.PipeWriter
		for limit.RefusalCount.Load() == 0 {
			if len(bodies) > 2*maxReceivingBytes/codec.MaxRequestBytes {
				t.Fatalf("%d stalled requests were admitted", len(bodies))
			}
			reader, writer := io.Pipe()
			bodies = append(bodies, writer)
			go func() {
				if response, err := west.grpcClient.Post(west.url+sheafv1connect.SheafServiceWriteProcedure, "application/json", reader); err == nil {
					response.Body.Close()
				}
			}()
			_, _ = writer.Write(make([]byte, codec.MaxRequestBytes-1))
		}
		west.commitWrites(t, newPositionWrite("small", 1))
		for _, body := range bodies {
			body.CloseWithError(errors.New("the client has gone"))
		}
		west.waitUntilIdle(t)
	})
}

func TestShutdownAnswersSubmittedWritesAndEndsStreams(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startCluster(t).west
		watch := west.startWatch(t, 0)
		stream, err := west.client.WriteStream(t.Context())
		requireNoError(t, err)
		resume := west.pauseEventLoop(t)
		requireNoError(t, stream.Send(newWestRequest(newPositionWrite("k", 1))))
		waitUntil(t, "the write is pending", func() bool { return west.server.limits.pendingWriteBytes.Usage.Load() > 0 })
		shutdown := make(chan error)
		go func() { shutdown <- west.server.Shutdown(t.Context()) }()
		<-west.server.lifetime.Done()
		resume()
		if response, err := stream.Receive(); response.GetOutcome() != sheafv1.WriteOutcome_WRITE_OUTCOME_COMMITTED {
			t.Errorf("response %v and error %v, expected a commit", response, err)
		}
		if _, err := stream.Receive(); connect.CodeOf(err) != connect.CodeUnavailable || !strings.Contains(err.Error(), "shutting down") {
			t.Errorf("the stream ended with %v, expected unavailable", err)
		}
		checkWatchEnd(t, watch, "shutting down")
		requireNoError(t, <-shutdown)
	})
}
