package server

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
)

// upgradedWriteConnection carries a write stream directly on a socket. That saves three goroutine
// switches for each batch in each direction, and Connect's work for each message (journal/write-path.md).
//
// Setting a deadline fails only on a closed connection, which the next transfer reports.
type upgradedWriteConnection struct {
	connection     net.Conn
	reader         *bufio.Reader
	receivingBytes *quota
	// beforeWait runs before each read that may block.
	beforeWait func()
	message    []byte
}

func (s *Server) serveUpgradedWrites(connection *upgradedConnection, reader *bufio.Reader) {
	stream := s.newWriteStream(context.Background(), false)
	stream.connection = &upgradedWriteConnection{connection: connection, reader: reader, receivingBytes: s.limits.receivingBytes, beforeWait: stream.submitReceived}
	// The client retries its unanswered requests whatever ended the stream, so no cause is reported.
	_ = stream.serve(context.Background())
}

func (c *upgradedWriteConnection) receiveRequest() (data []byte, refusal, err error) {
	if c.reader.Buffered() < multiplex.MessagePrefixBytes {
		c.beforeWait()
	}
	prefix, err := c.reader.Peek(multiplex.MessagePrefixBytes)
	if err != nil {
		return nil, nil, err
	}
	flags, length := prefix[0], binary.BigEndian.Uint32(prefix[1:])
	if flags != 0 || length > codec.MaxRequestBytes {
		return nil, nil, fmt.Errorf("a request has flags %#x and length %d, expected 0 and at most %d", flags, length, codec.MaxRequestBytes)
	}
	size := multiplex.MessagePrefixBytes + int(length)
	if c.reader.Buffered() < size {
		c.beforeWait()
	}
	if size > largeMessageBytes {
		if err := c.receivingBytes.reserve(size); err != nil {
			_, discardErr := c.reader.Discard(size)
			return nil, err, discardErr
		}
		defer c.receivingBytes.release(size)
		defer time.AfterFunc(transferTimeout, c.interruptInput).Stop()
	}
	c.message = slices.Grow(recycleBuffer(c.message), size)[:size]
	if _, err := io.ReadFull(c.reader, c.message); err != nil {
		return nil, nil, err
	}
	return c.message[multiplex.MessagePrefixBytes:], nil, nil
}

// interruptInput also bounds the time for which a client that does not read keeps the stream open.
func (c *upgradedWriteConnection) interruptInput() {
	_ = c.connection.SetReadDeadline(time.Unix(1, 0))
	_ = c.connection.SetWriteDeadline(time.Now().Add(transferTimeout))
}

func (c *upgradedWriteConnection) sendResponses(writes []*pendingWrite, appendResponse func([]byte, *pendingWrite) []byte) error {
	output := acquireResponse(nil)
	defer releaseResponse(output)
	output.data = output.data[:0]
	for _, write := range writes {
		start := len(output.data) + multiplex.MessagePrefixBytes
		output.data = appendResponse(append(output.data, make([]byte, multiplex.MessagePrefixBytes)...), write)
		binary.BigEndian.PutUint32(output.data[start-4:], uint32(len(output.data)-start))
	}
	_, err := c.connection.Write(output.data)
	return err
}
