package codec

import (
	"bytes"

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

// Encoder is a message that is encoded only when Connect is about to write it. It calls encode, and again to replace the result.
type Encoder struct {
	Prototype proto.Message
	Run       func(encode func(appendWireFormat func([]byte) []byte))
}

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
		output := buffer
		encoded.Run(func(appendWireFormat func([]byte) []byte) { output = appendWireFormat(output[:len(buffer)]) })
		return output, nil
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
		if err := checkEncodedCount(data, message.(proto.Message)); err != nil {
			return err
		}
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
func (c JSON) Marshal(message any) ([]byte, error) { return c.MarshalAppend(nil, message) }

// MarshalAppend makes Connect reuse its buffers. It would add the result of each Marshal to its pool, and take none out.
func (JSON) MarshalAppend(buffer []byte, message any) (output []byte, err error) {
	switch encoded := message.(type) {
	case *Message:
		return AppendJSON(buffer, encoded.Prototype, encoded.Data)
	case Encoder:
		output = buffer
		encoded.Run(func(appendWireFormat func([]byte) []byte) {
			if err == nil {
				output, err = AppendJSON(output[:len(buffer)], encoded.Prototype, appendWireFormat(nil))
			}
		})
		return output, err
	default:
		return protojson.MarshalOptions{}.MarshalAppend(buffer, message.(proto.Message))
	}
}

// Unmarshal implements connect.Codec.
func (JSON) Unmarshal(data []byte, message any) error {
	if data = bytes.TrimPrefix(data, []byte("\ufeff")); len(data) == 0 {
		return nil
	}
	defer limitConcurrency(len(data))()
	request, isEncoded := message.(*WriteRequest)
	if !isEncoded {
		if err := checkJSONCount(data, message.(proto.Message)); err != nil {
			return err
		}
		return unmarshalGenerated(protojson.Unmarshal, data, message.(proto.Message))
	}
	generated := new(sheafv1.WriteRequest)
	if transcoded, isTranscoded := appendFromJSON(request.Data[:0], generated, data); isTranscoded {
		request.Data = transcoded
		return nil
	}
	err := checkJSONCount(data, generated)
	if err == nil {
		err = unmarshalGenerated(protojson.Unmarshal, data, generated)
	}
	if err == nil {
		request.Data, err = proto.MarshalOptions{}.MarshalAppend(request.Data[:0], generated)
	}
	return err
}
