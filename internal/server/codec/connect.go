package codec

import (
	"bytes"
	"sync"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
)

// Message is a message in the protobuf wire format.
type Message struct {
	// Prototype is a nil pointer of the generated type, through which Data is converted to JSON.
	Prototype proto.Message
	Data      []byte
}

// Encoder is a message that is encoded only when Connect is about to write it. It appends the wire format to buffer,
// and returns what convert makes of that.
type Encoder func(buffer []byte, convert Converter) ([]byte, error)

// Converter turns a message in the wire format into the encoding of a call.
type Converter func(prototype proto.Message, data []byte) ([]byte, error)

// WriteRequest is a sheaf.v1.WriteRequest in the protobuf wire format.
type WriteRequest struct{ Data []byte }

// Binary is Connect's protobuf codec, except that it passes encoded messages through.
type Binary struct{}

// Name implements connect.Codec.
func (Binary) Name() string { return "proto" }

// Marshal implements connect.Codec.
func (c Binary) Marshal(message any) ([]byte, error) { return c.MarshalAppend(nil, message) }

// MarshalAppend lets Connect reuse its buffers.
func (Binary) MarshalAppend(buffer []byte, message any) ([]byte, error) {
	switch encoded := message.(type) {
	case *Message:
		return append(buffer, encoded.Data...), nil
	case Encoder:
		return encoded(buffer, func(_ proto.Message, data []byte) ([]byte, error) { return data, nil })
	default:
		return proto.MarshalOptions{}.MarshalAppend(buffer, message.(proto.Message))
	}
}

// Unmarshal implements connect.Codec.
func (Binary) Unmarshal(data []byte, message any) error {
	switch encoded := message.(type) {
	case *WriteRequest:
		encoded.Data = append(encoded.Data[:0], data...)
	case *Message:
		encoded.Data = append(encoded.Data[:0], data...)
	default:
		return unmarshalGenerated(proto.Unmarshal, data, message.(proto.Message))
	}
	return nil
}

// JSON replaces Connect's JSON codec, which drops unknown properties and would turn a write with
// a misspelt precondition into an unconditional one.
type JSON struct{ ContentType string }

// Name implements connect.Codec.
func (c JSON) Name() string { return c.ContentType }

// Marshal implements connect.Codec.
func (JSON) Marshal(message any) ([]byte, error) {
	switch encoded := message.(type) {
	case *Message:
		return ConvertToJSON(encoded.Prototype, encoded.Data)
	case Encoder:
		return encoded(nil, ConvertToJSON)
	default:
		return protojson.Marshal(message.(proto.Message))
	}
}

// Unmarshal implements connect.Codec.
func (JSON) Unmarshal(data []byte, message any) error {
	if data = bytes.TrimPrefix(data, []byte("\ufeff")); len(data) == 0 {
		return nil
	}
	request, isEncoded := message.(*WriteRequest)
	if !isEncoded {
		return unmarshalGenerated(protojson.Unmarshal, data, message.(proto.Message))
	}
	generated := new(sheafv1.WriteRequest)
	err := unmarshalGenerated(protojson.Unmarshal, data, generated)
	if err == nil {
		request.Data, err = proto.MarshalOptions{}.MarshalAppend(request.Data[:0], generated)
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
