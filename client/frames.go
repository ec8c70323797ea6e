package client

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
)

// A gRPC frame:
//
//	| is compressed: 1 byte | length: 4 bytes, big-endian | protobuf message |
const frameHeaderBytes = 5

const (
	// The field numbers in sheaf.v1.WriteRequest. Protobuf allows appending fields to an encoded message.
	producerIDField     = 3
	sequenceField       = 4
	afterSequencesField = 5
	// maxSequenceFieldsBytes bounds these fields with their tags.
	maxSequenceFieldsBytes = 64 + producerWindow*(1+binary.MaxVarintLen64)
	// maxResponseBytes bounds the allocation for a corrupt length. The results of 10,000 writes that
	// each supersede 1,000 siblings are smaller.
	maxResponseBytes = 1 << 30
)

func appendRequestFrame(buffer []byte, request *writeRequest) []byte {
	start := len(buffer)
	buffer = append(buffer, make([]byte, frameHeaderBytes)...)
	buffer = append(buffer, request.body...)
	if request.producer != nil {
		buffer = protowire.AppendString(protowire.AppendTag(buffer, producerIDField, protowire.BytesType), request.producer.id)
		buffer = protowire.AppendVarint(protowire.AppendTag(buffer, sequenceField, protowire.VarintType), request.sequence)
		for predecessor := range request.listUnfinishedPredecessors {
			buffer = protowire.AppendVarint(protowire.AppendTag(buffer, afterSequencesField, protowire.VarintType), predecessor.sequence)
		}
	}
	binary.BigEndian.PutUint32(buffer[start+1:], uint32(len(buffer)-start-frameHeaderBytes))
	return buffer
}

type frameReader struct {
	reader *bufio.Reader
	header [frameHeaderBytes]byte
	buffer []byte
}

// readMessage returns io.EOF at the end of the stream.
func (r *frameReader) readMessage(message proto.Message) error {
	if _, err := io.ReadFull(r.reader, r.header[:]); err != nil {
		return err
	}
	flags, length := r.header[0], int(binary.BigEndian.Uint32(r.header[1:]))
	if flags != 0 || length < 0 || length > maxResponseBytes {
		return fmt.Errorf("response frame has flags %#x and length %d, expected 0 and at most %d", flags, length, maxResponseBytes)
	}
	r.buffer = slices.Grow(r.buffer[:0], length)[:length]
	if _, err := io.ReadFull(r.reader, r.buffer); err != nil {
		return err
	}
	return responseCodec{}.Unmarshal(r.buffer, message)
}

// decodeWriteError returns nil for a committed request.
func decodeWriteError(response *sheafv1.WriteResponse) error {
	if response.Outcome == sheafv1.WriteOutcome_WRITE_OUTCOME_COMMITTED {
		return nil
	}
	var code connect.Code
	if code.UnmarshalText([]byte(response.Error.GetCode())) != nil {
		code = connect.CodeUnknown
	}
	err := connect.NewWireError(code, errors.New(response.Error.GetMessage()))
	if address := response.Error.GetOwnerAddress(); address != "" || response.Error.GetNotOwner() {
		err.Meta().Set(sheafv1.NotOwnerHeader, "true")
		err.Meta().Set(sheafv1.OwnerHeader, address)
		err.Meta().Set(sheafv1.EpochHeader, strconv.FormatUint(response.Error.OwnerEpoch, 10))
	}
	return err
}

// measureFrame returns the size of the first frame of data.
func measureFrame(data []byte) int { return frameHeaderBytes + int(binary.BigEndian.Uint32(data[1:])) }

func getResponseField(response *http.Response, name string) string {
	return cmp.Or(response.Trailer.Get(name), response.Header.Get(name))
}

func describeResponse(response *http.Response) string {
	message, _ := url.PathUnescape(getResponseField(response, "Grpc-Message"))
	return cmp.Or(message, "HTTP status "+response.Status)
}

// decodeRefusal returns an error if a node or a proxy has rejected the call as a whole, and a retry would not help.
func decodeRefusal(response *http.Response) error {
	number, _ := strconv.ParseUint(getResponseField(response, "Grpc-Status"), 10, 32)
	code := connect.Code(number)
	switch {
	case code == connect.CodeUnauthenticated || response.StatusCode == http.StatusUnauthorized:
		code = connect.CodeUnauthenticated
	case code == connect.CodePermissionDenied || response.StatusCode == http.StatusForbidden:
		code = connect.CodePermissionDenied
	case response.StatusCode == http.StatusRequestEntityTooLarge:
		code = connect.CodeInvalidArgument
	default:
		return nil
	}
	return newCodedError(code, "%s", describeResponse(response))
}
