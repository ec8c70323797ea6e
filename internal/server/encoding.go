package server

import (
	"bytes"
	"fmt"
	"sync"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
)

// encodedMessage is a message in the protobuf wire format.
type encodedMessage struct {
	// prototype is a nil pointer of the generated type, through which data is converted to JSON.
	prototype proto.Message
	data      []byte
}

// responsePool shares buffers among streams, most of which are idle at any time.
var responsePool = sync.Pool{New: func() any { return new(encodedMessage) }}

// acquireResponse returns an empty message, for releaseResponse to take back.
func acquireResponse(prototype proto.Message) *encodedMessage {
	response := responsePool.Get().(*encodedMessage)
	response.prototype = prototype
	return response
}

func releaseResponse(response *encodedMessage) {
	response.data = recycleBuffer(response.data)
	responsePool.Put(response)
}

// encodedWriteRequest is a sheaf.v1.WriteRequest in the protobuf wire format.
type encodedWriteRequest struct{ data []byte }

// binaryCodec is Connect's protobuf codec, except that it passes encoded messages through.
type binaryCodec struct{}

func (binaryCodec) Name() string { return "proto" }

func (c binaryCodec) Marshal(message any) ([]byte, error) { return c.MarshalAppend(nil, message) }

func (binaryCodec) MarshalAppend(buffer []byte, message any) ([]byte, error) {
	if encoded, isEncoded := message.(*encodedMessage); isEncoded {
		return append(buffer, encoded.data...), nil
	}
	return proto.MarshalOptions{}.MarshalAppend(buffer, message.(proto.Message))
}

func (binaryCodec) Unmarshal(data []byte, message any) error {
	switch encoded := message.(type) {
	case *encodedWriteRequest:
		encoded.data = append(encoded.data[:0], data...)
	case *encodedMessage:
		encoded.data = append(encoded.data[:0], data...)
	default:
		return unmarshalGenerated(proto.Unmarshal, data, message.(proto.Message))
	}
	return nil
}

// jsonCodec replaces Connect's JSON codec, which drops unknown properties and would turn a write with
// a misspelt precondition into an unconditional one.
type jsonCodec struct{ name string }

func (c jsonCodec) Name() string { return c.name }

func (jsonCodec) Marshal(message any) ([]byte, error) {
	if encoded, isEncoded := message.(*encodedMessage); isEncoded {
		converted, err := codec.ConvertToJSON(encoded.prototype, encoded.data)
		if err != nil {
			return nil, fmt.Errorf("convert %T to JSON: %w", encoded.prototype, err)
		}
		return converted, nil
	}
	return protojson.Marshal(message.(proto.Message))
}

func (jsonCodec) Unmarshal(data []byte, message any) error {
	if data = bytes.TrimPrefix(data, []byte("\ufeff")); len(data) == 0 {
		return nil
	}
	request, isEncoded := message.(*encodedWriteRequest)
	if !isEncoded {
		return unmarshalGenerated(protojson.Unmarshal, data, message.(proto.Message))
	}
	generated := new(sheafv1.WriteRequest)
	err := unmarshalGenerated(protojson.Unmarshal, data, generated)
	if err == nil {
		request.data, err = proto.MarshalOptions{}.MarshalAppend(request.data[:0], generated)
	}
	return err
}

// largeDecodeMutex admits one large message at a time to the generated decoders. A list of empty
// messages grows about fortyfold in them, before any limit on its length can be checked.
var largeDecodeMutex sync.Mutex

func unmarshalGenerated(unmarshal func([]byte, proto.Message) error, data []byte, message proto.Message) error {
	if len(data) > maxConcurrentDecodeBytes {
		largeDecodeMutex.Lock()
		defer largeDecodeMutex.Unlock()
	}
	return unmarshal(data, message)
}

// maxConcurrentDecodeBytes keeps one decoder under 10 MB.
const maxConcurrentDecodeBytes = 256 << 10
