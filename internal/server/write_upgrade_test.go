package server

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
)

// testWriteStream is an upgraded write stream on which a test sends bytes itself.
type testWriteStream struct{ io.ReadWriteCloser }

func (n *testNode) upgradeWriteStream(t *testing.T) testWriteStream {
	return testWriteStream{n.dialUpgraded(t, multiplex.WriteStreamPath, multiplex.WriteStreamProtocol)}
}

func appendPrefix(buffer []byte, length int) []byte {
	return binary.BigEndian.AppendUint32(append(buffer, 0), uint32(length))
}

func encodeRequest(t *testing.T, writes ...*sheafv1.Write) []byte {
	data, err := proto.Marshal(newWestRequest(writes...))
	requireNoError(t, err)
	return append(appendPrefix(nil, len(data)), data...)
}

func (s testWriteStream) sendBytes(t *testing.T, data []byte) {
	_, err := s.Write(data)
	requireNoError(t, err)
}

func (s testWriteStream) receiveResponse(t *testing.T) *sheafv1.WriteResponse {
	t.Helper()
	var prefix [multiplex.MessagePrefixBytes]byte
	_, prefixErr := io.ReadFull(s, prefix[:])
	data := make([]byte, binary.BigEndian.Uint32(prefix[1:]))
	_, dataErr := io.ReadFull(s, data)
	var response sheafv1.WriteResponse
	if err := errors.Join(prefixErr, dataErr, proto.Unmarshal(data, &response)); err != nil {
		t.Error(err)
	}
	return &response
}

func (s testWriteStream) checkResponse(t *testing.T, expectedCode string, expectedResultCount int) {
	t.Helper()
	if response := s.receiveResponse(t); response.Error.GetCode() != expectedCode || len(response.Results) != expectedResultCount {
		t.Fatalf("error %v and %d results, expected the code %q and %d", response.Error, len(response.Results), expectedCode, expectedResultCount)
	}
}

func (s testWriteStream) checkEnd(t *testing.T) {
	t.Helper()
	if rest, _ := io.ReadAll(s); len(rest) > 0 {
		t.Fatalf("%d further bytes arrived, expected the end of the stream", len(rest))
	}
}

func TestUpgradedWriteStreamAnswersInOrderAndSurvivesRefusals(t *testing.T) {
	t.Parallel()
	west := startCluster(t).west
	stream, note := west.upgradeWriteStream(t), newNoteWrite("large", strings.Repeat("t", 60<<10))
	// Requests of changing sizes reuse each other's memory.
	for round := range 20 {
		var writes []*sheafv1.Write
		for index := range 1 + round%4 {
			writes = append(writes, newPositionWrite(fmt.Sprint("key-", round, "-", index), int64(round)))
		}
		malformed := append(appendPrefix(nil, 1), 0xff)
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
}

func TestUpgradedWriteStreamDoesNotWaitForAPartialRequest(t *testing.T) {
	t.Parallel()
	stream, request := startCluster(t).west.upgradeWriteStream(t), encodeRequest(t, newPositionWrite("k", 1))
	for _, split := range []int{2, multiplex.MessagePrefixBytes + 2} {
		stream.sendBytes(t, append(request, request[:split]...))
		stream.checkResponse(t, "", 1)
		stream.sendBytes(t, request[split:])
		stream.checkResponse(t, "", 1)
	}
}

func TestUpgradedWriteStreamEndsAfterABadPrefix(t *testing.T) {
	t.Parallel()
	west := startCluster(t).west
	for _, prefix := range [][]byte{{1, 0, 0, 0, 0}, appendPrefix(nil, codec.MaxRequestBytes+1)} {
		stream := west.upgradeWriteStream(t)
		stream.sendBytes(t, append(encodeRequest(t, newPositionWrite("k", 1)), prefix...))
		stream.checkResponse(t, "", 1)
		stream.checkEnd(t)
	}
	west.waitUntilIdle(t)
}

func TestUpgradedWriteStreamRefusesALargeRequestAtTheReceivingLimit(t *testing.T) {
	t.Parallel()
	west := startCluster(t).west
	stream, note := west.upgradeWriteStream(t), newNoteWrite("large", strings.Repeat("t", 60<<10))
	requireNoError(t, west.server.limits.receivingBytes.reserve(maxReceivingBytes))
	stream.sendBytes(t, encodeRequest(t, note, note))
	stream.checkResponse(t, "resource_exhausted", 0)
	west.server.limits.receivingBytes.release(maxReceivingBytes)
	stream.sendBytes(t, encodeRequest(t, note, note))
	stream.checkResponse(t, "", 2)
}

func TestShutdownWaitsForAnUpgradedWriteStream(t *testing.T) {
	t.Parallel()
	west := startCluster(t).west
	stream, resume := west.upgradeWriteStream(t), west.pauseEventLoop(t)
	stream.sendBytes(t, encodeRequest(t, newPositionWrite("k", 1)))
	waitUntil(t, "the write is pending", func() bool { return west.server.limits.pendingWriteBytes.usage.Load() > 0 })
	pendingBytes := make(chan int64)
	go func() {
		if err := west.server.Shutdown(t.Context()); err != nil {
			t.Error(err)
		}
		pendingBytes <- west.server.limits.pendingWriteBytes.usage.Load()
	}()
	<-west.server.lifetime.Done()
	resume()
	stream.checkResponse(t, "", 1)
	stream.checkEnd(t)
	if actual := <-pendingBytes; actual != 0 {
		t.Errorf("Shutdown returned with %d bytes of writes pending, expected 0", actual)
	}
}

func TestRefusalDoesNotWaitForEarlierWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		local := loadExampleTopology(t)
		stream := New(Config{Owners: NewOwners(local), Backend: &testNode{startTime: time.Now()}}).newWriteStream(t.Context(), false)
		clientEnd, serverEnd := net.Pipe()
		defer clientEnd.Close()
		stream.connection = &upgradedWriteConnection{connection: serverEnd, reader: bufio.NewReader(serverEnd), beforeWait: stream.submitReceived}
		go func() { _ = stream.serve(t.Context()) }()
		client, request := testWriteStream{clientEnd}, encodeRequest(t, newPositionWrite("train", 1))
		client.sendBytes(t, slices.Concat(request, request, request))
		synctest.Wait()
		writes, startTime := slices.Clone(stream.queue), time.Now()

		writes[1].handleLocalResult("", &node.Error{Code: node.CodeUnavailable, IsRefused: true})
		client.checkResponse(t, "unavailable", 0)
		client.checkResponse(t, "unavailable", 0)
		if delay := time.Since(startTime); delay < maxBlockingDuration || delay > 100*time.Millisecond {
			t.Errorf("the refusal waited for %v of simulated time, expected %v to 100 ms", delay, maxBlockingDuration)
		}
		// The late outcome of the first request is dropped, and the third still gets its own.
		time.Sleep(time.Second)
		writes[0].handleLocalResult("", nil)
		writes[2].handleLocalResult("", &node.Error{Code: node.CodeAborted, IsRefused: true})
		client.checkResponse(t, "aborted", 0)
		if usage := stream.server.limits.pendingWriteBytes.usage.Load(); usage != 0 {
			t.Errorf("%d bytes of writes are pending, expected 0", usage)
		}
		// Later requests reuse the memory of those that were answered.
		client.sendBytes(t, bytes.Repeat(request, 10))
		synctest.Wait()
		if slices.ContainsFunc(stream.queue, func(write *pendingWrite) bool { return write.request.Done == nil }) {
			t.Error("a later request was not submitted")
		}
		for _, write := range slices.Clone(stream.queue) {
			write.handleLocalResult("", &node.Error{Code: node.CodeAborted, IsRefused: true})
		}
		for range 10 {
			client.checkResponse(t, "aborted", 0)
		}
	})
}
