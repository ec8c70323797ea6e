package server

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

func encodeHeader(kind multiplex.Kind, payloadBytes int) []byte {
	header, _ := multiplex.BeginFrame(nil, kind, 0)
	binary.BigEndian.PutUint32(header, uint32(payloadBytes))
	return header
}

func encodeRequest(t *testing.T, writes ...*sheafv1.Write) []byte {
	data, err := proto.Marshal(newWestRequest(writes...))
	requireNoError(t, err)
	return append(encodeHeader(multiplex.KindWrite, len(data)), data...)
}

func (c *testConnection) sendBytes(t *testing.T, data []byte) {
	_, err := c.Write(data)
	requireNoError(t, err)
}

// receiveResponse returns the responses to writes in the order of their requests.
func (c *testConnection) receiveResponse(t *testing.T) *sheafv1.WriteResponse {
	t.Helper()
	for c.writeResponses[c.nextWriteIndex] == nil {
		frame, err := c.frames.ReadResponse()
		response := new(sheafv1.WriteResponse)
		if err = errors.Join(err, proto.Unmarshal(frame.Payload, response)); err != nil || frame.Kind != multiplex.KindWrite || c.writeResponses[frame.CallID] != nil {
			t.Errorf("a frame of kind %d for write %d and error %v, expected the first response to a write", frame.Kind, frame.CallID, err)
			return response
		}
		c.writeResponses[frame.CallID] = response
	}
	c.nextWriteIndex++
	return c.writeResponses[c.nextWriteIndex-1]
}

func (c *testConnection) checkResponse(t *testing.T, expectedCode string, expectedResultCount int) {
	t.Helper()
	if response := c.receiveResponse(t); response.Error.GetCode() != expectedCode || len(response.Results) != expectedResultCount {
		t.Fatalf("error %v and %d results, expected the code %q and %d", response.Error, len(response.Results), expectedCode, expectedResultCount)
	}
}

func (c *testConnection) checkEnd(t *testing.T) {
	t.Helper()
	if rest, _ := io.ReadAll(c); len(rest) > 0 {
		t.Fatalf("%d further bytes arrived, expected the end of the stream", len(rest))
	}
}

func TestMultiplexedWritesGetTheirOwnResponsesAndSurviveRefusals(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startCluster(t).west
		stream, note := west.upgradeConnection(t), newNoteWrite("large", strings.Repeat("t", 60<<10))
		// Requests of changing sizes reuse each other's memory.
		for round := range 20 {
			var writes []*sheafv1.Write
			for index := range 1 + round%4 {
				writes = append(writes, newPositionWrite(fmt.Sprint("key-", round, "-", index), int64(round)))
			}
			malformed := append(encodeHeader(multiplex.KindWrite, 1), 0xff)
			stream.sendBytes(t, append(append(encodeRequest(t, writes...), malformed...), encodeRequest(t, note, note)...))
			stream.checkResponse(t, "", len(writes))
			stream.checkResponse(t, "invalid_argument", 0)
			stream.checkResponse(t, "", 2)
		}
		if actual := len(west.readAgreed(t).Cells); actual < 50 {
			t.Errorf("the overlap has %d cells, expected at least the 50 positions", actual)
		}
		requireNoError(t, stream.Close())
		west.waitUntilIdle(t)
	})
}

func TestMultiplexedWriteDoesNotWaitForAPartialRequest(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		stream, request := startCluster(t).west.upgradeConnection(t), encodeRequest(t, newPositionWrite("k", 1))
		for _, split := range []int{2, multiplex.HeaderBytes + 2} {
			stream.sendBytes(t, append(request, request[:split]...))
			stream.checkResponse(t, "", 1)
			stream.sendBytes(t, request[split:])
			stream.checkResponse(t, "", 1)
		}
	})
}

func TestMultiplexedConnectionEndsAfterAnOversizedFrameUnlessItIsAWrite(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startCluster(t).west
		stream := west.upgradeConnection(t)
		stream.sendBytes(t, append(encodeHeader(multiplex.KindWrite, codec.MaxRequestBytes+1), make([]byte, codec.MaxRequestBytes+1)...))
		stream.checkResponse(t, "invalid_argument", 0)
		stream.sendBytes(t, append(encodeRequest(t, newPositionWrite("k", 1)), encodeHeader(multiplex.KindReadTile, multiplex.MaxRequestBytes+1)...))
		stream.checkResponse(t, "", 1)
		stream.checkEnd(t)
		west.waitUntilIdle(t)
	})
}

func TestMultiplexedConnectionRefusesALargeRequestAtTheReceivingLimit(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startCluster(t).west
		stream, note := west.upgradeConnection(t), newNoteWrite("large", strings.Repeat("t", 60<<10))
		requireNoError(t, west.server.limits.receivingBytes.Reserve(maxReceivingBytes))
		stream.sendBytes(t, encodeRequest(t, note, note))
		stream.checkResponse(t, "resource_exhausted", 0)
		west.server.limits.receivingBytes.Release(maxReceivingBytes)
		stream.sendBytes(t, encodeRequest(t, note, note))
		stream.checkResponse(t, "", 2)
	})
}

func TestShutdownWaitsForAMultiplexedWrite(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startCluster(t).west
		stream, resume := west.upgradeConnection(t), west.pauseEventLoop(t)
		stream.sendBytes(t, encodeRequest(t, newPositionWrite("k", 1)))
		waitUntil(t, "the write is pending", func() bool { return west.server.limits.pendingWriteBytes.Usage.Load() > 0 })
		pendingBytes := make(chan int64)
		go func() {
			if err := west.server.Shutdown(t.Context()); err != nil {
				t.Error(err)
			}
			pendingBytes <- west.server.limits.pendingWriteBytes.Usage.Load()
		}()
		<-west.server.lifetime.Done()
		resume()
		stream.checkResponse(t, "", 1)
		stream.checkEnd(t)
		if actual := <-pendingBytes; actual != 0 {
			t.Errorf("Shutdown returned with %d bytes of writes pending, expected 0", actual)
		}
	})
}

func TestFullWritePipelineDoesNotStopOtherCalls(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startCluster(t).west
		connection, resume, limit := west.upgradeConnection(t), west.pauseEventLoop(t), west.server.limits.pendingWriteBytes
		requireNoError(t, limit.Reserve(sharedPendingBytes))
		request := encodeRequest(t, newNoteWrite("k", strings.Repeat("t", 30<<10)))
		requestCount := multiplex.WriteWindowBytes/len(request) + 1
		connection.sendBytes(t, bytes.Repeat(request, requestCount))
		connection.sendFrame(t, multiplex.KindLocateTile, 1, &sheafv1.LocateTileRequest{Tile: "west"})
		connection.receiveFrame(t, multiplex.KindResponse, 1, new(sheafv1.LocateTileResponse))
		if admitted := limit.Usage.Load() - sharedPendingBytes; admitted > 2*minStreamPendingBytes {
			t.Errorf("%d bytes of writes were admitted, expected about %d", admitted, minStreamPendingBytes)
		}
		resume()
		previous := connection.receiveResponse(t)
		for range requestCount - 1 {
			response := connection.receiveResponse(t)
			if response.Error != nil || !proto.Equal(response.Results[0].Supersedes[0], previous.Results[0].Version) {
				t.Fatalf("response %v, expected that it supersedes %v", response, previous)
			}
			previous = response
		}
		limit.Release(sharedPendingBytes)
		requireNoError(t, connection.Close())
		west.waitUntilIdle(t)
	})
}

func TestClosedConnectionReleasesItsBacklog(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startCluster(t).west
		connection, resume, limit := west.upgradeConnection(t), west.pauseEventLoop(t), west.server.limits.pendingWriteBytes
		requireNoError(t, limit.Reserve(sharedPendingBytes))
		connection.sendBytes(t, bytes.Repeat(encodeRequest(t, newNoteWrite("k", strings.Repeat("t", 30<<10))), 10))
		waitUntil(t, "writes wait in the backlog", func() bool { return west.server.limits.receivingBytes.Usage.Load() > 0 })
		requireNoError(t, connection.Close())
		waitUntil(t, "the backlog is released", func() bool { return west.server.limits.receivingBytes.Usage.Load() == 0 })
		limit.Release(sharedPendingBytes)
		resume()
		west.waitUntilIdle(t)
	})
}
