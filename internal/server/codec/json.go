package codec

import (
	"encoding/base64"
	"errors"
	"math"
	"slices"
	"strconv"
	"sync"

	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// JSONExpansion is about the size of cells in JSON, as a multiple of their size in the wire format.
const JSONExpansion = 3

// errNotTranscoded reports input that only the generated decoder handles.
var errNotTranscoded = errors.New("the message is malformed, repeats a field, or has a field of an unsupported kind")

// AppendJSON appends what protojson makes of a message in the wire format, but for white space.
// prototype gives the type, and may be a nil pointer.
//
// Responses with cells or write results are transcoded directly, which is several times faster than
// building the generated structs (journal/decisions/json-responses.md). Anything else goes through those structs.
func AppendJSON(buffer []byte, prototype proto.Message, data []byte) ([]byte, error) {
	defer limitConcurrency(JSONExpansion * len(data))()
	return transcodeJSON(buffer, prototype, data)
}

// transcodeJSON is AppendJSON for a caller that has passed limitConcurrency.
func transcodeJSON(buffer []byte, prototype proto.Message, data []byte) ([]byte, error) {
	message, t := prototype.ProtoReflect(), transcoderPool.Get().(*transcoder)
	buffer = slices.Grow(buffer, JSONExpansion*len(data))
	if output, err := t.appendObject(buffer, getJSONSchema(message.Descriptor()), data); err == nil {
		transcoderPool.Put(t)
		return output, nil
	}
	generated := message.Type().New().Interface()
	if err := proto.Unmarshal(data, generated); err != nil {
		return nil, err
	}
	return protojson.MarshalOptions{}.MarshalAppend(buffer, generated)
}

// maxJSONFieldCount is the number of bits of an exclusionMask.
const maxJSONFieldCount = 64

// jsonSchema holds the fields of a message. It leaves out those that are not transcoded.
type jsonSchema struct {
	fields   []*jsonField
	byNumber [256]*jsonField
}

type jsonField struct {
	// index is the position in the declaration of the message.
	index  int
	number protowire.Number
	// prefix is the quoted name with its colon, and the bracket of a list.
	prefix   string
	kind     protoreflect.Kind
	wireType protowire.Type
	// omitsZero is set for a field without presence.
	isList, omitsZero bool
	// exclusionMask has a bit for the field's index, and for each other field of its oneof.
	exclusionMask uint64
	enumValues    protoreflect.EnumValueDescriptors
	message       *jsonSchema
}

var transcodedKinds = map[protoreflect.Kind]protowire.Type{
	protoreflect.BoolKind: protowire.VarintType, protoreflect.EnumKind: protowire.VarintType,
	protoreflect.Uint32Kind: protowire.VarintType, protoreflect.Uint64Kind: protowire.VarintType,
	protoreflect.Int64Kind: protowire.VarintType, protoreflect.DoubleKind: protowire.Fixed64Type,
	protoreflect.Fixed64Kind: protowire.Fixed64Type,
	protoreflect.StringKind:  protowire.BytesType, protoreflect.BytesKind: protowire.BytesType, protoreflect.MessageKind: protowire.BytesType,
}

// jsonSchemas holds a *jsonSchema for each protoreflect.MessageDescriptor.
var jsonSchemas sync.Map

// getJSONSchema requires a message type that does not contain itself.
func getJSONSchema(descriptor protoreflect.MessageDescriptor) *jsonSchema {
	if schema, exists := jsonSchemas.Load(descriptor); exists {
		return schema.(*jsonSchema)
	}
	schema := new(jsonSchema)
	for index := range descriptor.Fields().Len() {
		field := descriptor.Fields().Get(index)
		wireType, isTranscoded := transcodedKinds[field.Kind()]
		// A message of another package may be a well-known type, which has a JSON form of its own.
		isForeign := field.Message() != nil && field.Message().ParentFile().Package() != descriptor.ParentFile().Package()
		if isTranscoded && !isForeign && !field.IsMap() && !field.IsPacked() && int(field.Number()) < len(schema.byNumber) &&
			index < maxJSONFieldCount {
			schema.byNumber[field.Number()] = newJSONField(field, wireType)
			schema.fields = append(schema.fields, schema.byNumber[field.Number()])
		}
	}
	jsonSchemas.Store(descriptor, schema)
	return schema
}

func newJSONField(field protoreflect.FieldDescriptor, wireType protowire.Type) *jsonField {
	f := &jsonField{
		index: field.Index(), number: field.Number(), prefix: strconv.Quote(field.JSONName()) + ":", kind: field.Kind(), wireType: wireType,
		isList: field.IsList(), omitsZero: !field.IsList() && !field.HasPresence(), exclusionMask: 1 << field.Index(),
	}
	if f.isList {
		f.prefix += "["
	}
	if oneof := field.ContainingOneof(); oneof != nil {
		for index := range oneof.Fields().Len() {
			f.exclusionMask |= 1 << oneof.Fields().Get(index).Index()
		}
	}
	if field.Enum() != nil {
		f.enumValues = field.Enum().Values()
	}
	if field.Message() != nil {
		f.message = getJSONSchema(field.Message())
	}
	return f
}

// fieldValue is one occurrence of a field. Its value is number or content, by its wire type.
type fieldValue struct {
	*jsonField
	number  uint64
	content []byte
}

// transcoder writes the fields of each message in the order of their declaration, as protojson does.
type transcoder struct {
	// values is a stack with the fields of the messages that are being written.
	values []fieldValue
}

var transcoderPool = sync.Pool{New: func() any { return new(transcoder) }}

func (t *transcoder) appendObject(output []byte, schema *jsonSchema, input []byte) (_ []byte, err error) {
	start := len(t.values)
	if err := t.pushValues(schema, input); err != nil {
		return nil, err
	}
	values := t.values[start:]
	slices.SortStableFunc(values, func(a, b fieldValue) int { return a.index - b.index })
	output = append(output, '{')
	for index, value := range values {
		if index > 0 {
			output = append(output, ',')
		}
		if index == 0 || values[index-1].jsonField != value.jsonField {
			output = append(output, value.prefix...)
		}
		if output, err = t.appendValue(output, value); err != nil {
			return nil, err
		}
		if value.isList && (index == len(values)-1 || values[index+1].jsonField != value.jsonField) {
			output = append(output, ']')
		}
	}
	clear(t.values[start:])
	t.values = t.values[:start]
	return append(output, '}'), nil
}

func (t *transcoder) pushValues(schema *jsonSchema, input []byte) error {
	for seenMask := uint64(0); len(input) > 0; {
		number, wireType, size := protowire.ConsumeTag(input)
		if size < 0 || int(number) >= len(schema.byNumber) || schema.byNumber[number] == nil || schema.byNumber[number].wireType != wireType {
			return errNotTranscoded
		}
		value := fieldValue{jsonField: schema.byNumber[number]}
		switch input = input[size:]; wireType {
		case protowire.VarintType:
			value.number, size = protowire.ConsumeVarint(input)
		case protowire.Fixed64Type:
			value.number, size = protowire.ConsumeFixed64(input)
		default:
			value.content, size = protowire.ConsumeBytes(input)
		}
		if size < 0 || !value.isList && seenMask&value.exclusionMask != 0 {
			return errNotTranscoded
		}
		input, seenMask = input[size:], seenMask|value.exclusionMask
		if value.kind == protoreflect.Uint32Kind || value.kind == protoreflect.EnumKind {
			value.number = uint64(uint32(value.number))
		}
		if !value.omitsZero || value.number != 0 || len(value.content) > 0 {
			t.values = append(t.values, value)
		}
	}
	return nil
}

func (t *transcoder) appendValue(output []byte, value fieldValue) ([]byte, error) {
	switch number := value.number; value.kind {
	case protoreflect.MessageKind:
		return t.appendObject(output, value.message, value.content)
	case protoreflect.StringKind:
		return jsontext.AppendQuote(output, value.content)
	case protoreflect.BytesKind:
		return append(base64.StdEncoding.AppendEncode(append(output, '"'), value.content), '"'), nil
	case protoreflect.BoolKind:
		return strconv.AppendBool(output, number != 0), nil
	case protoreflect.Uint32Kind:
		return strconv.AppendUint(output, number, 10), nil
	case protoreflect.Uint64Kind, protoreflect.Fixed64Kind:
		return append(strconv.AppendUint(append(output, '"'), number, 10), '"'), nil
	case protoreflect.Int64Kind:
		return append(strconv.AppendInt(append(output, '"'), int64(number), 10), '"'), nil
	case protoreflect.EnumKind:
		if member := value.enumValues.ByNumber(protoreflect.EnumNumber(number)); member != nil {
			return jsontext.AppendQuote(output, member.Name())
		}
	case protoreflect.DoubleKind:
		if float := math.Float64frombits(number); !math.IsNaN(float) && !math.IsInf(float, 0) {
			return jsontext.AppendFloat(output, float, 64), nil
		}
	}
	return nil, errNotTranscoded
}
