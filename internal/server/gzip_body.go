package server

import (
	"bytes"
	"compress/flate"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"

	"connectrpc.com/connect"

	"github.com/sarnhold-transit/sheafstore/internal/platform/envelope"
	"github.com/sarnhold-transit/sheafstore/internal/server/quota"
)

// gzipBody is a compressed request body, expanded. Connect would expand each message outside every limit,
// and 4 KiB of gzip can hold a request of the largest size.
type gzipBody struct {
	io.ReadCloser
	quota       *quota.Limit
	isEnveloped bool
	// maxBytes limits an enveloped message.
	maxBytes int
	// onMessage runs when an enveloped message begins to arrive.
	onMessage func()
	// message yields the rest of the current message, for which reservedBytes of quota are held.
	message       io.Reader
	reservedBytes int
}

// newGzipBody returns nil unless the request declares gzip.
func newGzipBody(request *http.Request, limit *quota.Limit, maxMessageBytes int) *gzipBody {
	if request.Header.Get("Grpc-Encoding") == "gzip" && isGRPC(request) || request.Header.Get("Connect-Content-Encoding") == "gzip" && isEnveloped(request) {
		return &gzipBody{ReadCloser: request.Body, quota: limit, isEnveloped: true, maxBytes: maxMessageBytes}
	}
	if request.Header.Get("Content-Encoding") != "gzip" || isEnveloped(request) {
		return nil
	}
	request.Header.Del("Content-Encoding")
	return &gzipBody{ReadCloser: request.Body, quota: limit}
}

func (b *gzipBody) Read(destination []byte) (size int, err error) {
	for size == 0 && err == nil && len(destination) > 0 {
		if b.message == nil {
			if b.message, err = b.openMessage(); err != nil {
				break
			}
		}
		if size, err = b.message.Read(destination); errors.Is(err, io.EOF) && b.isEnveloped {
			b.releaseMessage()
			err = nil
		}
	}
	if errors.Is(err, gzip.ErrHeader) || errors.Is(err, gzip.ErrChecksum) || errors.Is(err, io.ErrUnexpectedEOF) || errors.As(err, new(flate.CorruptInputError)) {
		err = connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("decompress the request: %w", err))
	}
	return size, err
}

func (b *gzipBody) openMessage() (io.Reader, error) {
	if !b.isEnveloped {
		return gzip.NewReader(b.ReadCloser)
	}
	prefix := make([]byte, envelope.PrefixBytes)
	if _, err := io.ReadFull(b.ReadCloser, prefix); err != nil {
		return nil, err
	}
	b.onMessage()
	flags, compressedLength := envelope.ParsePrefix(prefix)
	payload := io.LimitReader(b.ReadCloser, compressedLength)
	if flags&envelope.FlagCompressed == 0 {
		return io.MultiReader(bytes.NewReader(prefix), payload), nil
	}
	// The envelope needs the length first. One byte past the limit makes Connect refuse the message.
	expanded, err := gzip.NewReader(payload)
	var parts net.Buffers
	var length int
	if err == nil {
		parts, length, err = readParts(expanded, b.maxBytes+1, b.reserve)
	}
	if err == nil || errors.Is(err, io.EOF) {
		_, err = io.Copy(io.Discard, payload)
	}
	prefix = envelope.AppendPrefix(prefix[:0], flags&^envelope.FlagCompressed, length)
	return io.MultiReader(bytes.NewReader(prefix), &parts), err
}

func (b *gzipBody) reserve(size int) error {
	err := b.quota.Extend(b.reservedBytes, size)
	if err == nil {
		b.reservedBytes += size
	}
	return err
}

// releaseMessage accepts a nil body.
func (b *gzipBody) releaseMessage() {
	if b != nil {
		b.quota.Release(b.reservedBytes)
		b.message, b.reservedBytes = nil, 0
	}
}
