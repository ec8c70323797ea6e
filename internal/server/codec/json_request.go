package codec

import (
	"bytes"
	"errors"
	"io"
	"strconv"
	"sync"

	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

var jsonDecoderPool = sync.Pool{New: func() any { return new(jsontext.Decoder) }}

// appendFromJSON appends the wire format of the message that protojson reads from text, several times faster
// (journal/decisions/json-responses.md). It reports false for anything but the usual spelling, and for every invalid text.
func appendFromJSON(buffer []byte, prototype proto.Message, text []byte) (_ []byte, isTranscoded bool) {
	decoder := jsonDecoderPool.Get().(*jsontext.Decoder)
	// appendFields finds duplicates itself, and the decoder reads a bytes.Buffer in place.
	decoder.Reset(bytes.NewBuffer(text), jsontext.AllowDuplicateNames(true))
	buffer, err := appendFields(buffer, getJSONSchema(prototype.ProtoReflect().Descriptor()), decoder)
	_, endError := decoder.ReadToken()
	decoder.Reset(new(bytes.Buffer))
	jsonDecoderPool.Put(decoder)
	return buffer, err == nil && errors.Is(endError, io.EOF)
}

// skipDelimiter consumes the next token, and reports so, if that is the delimiter.
func skipDelimiter(decoder *jsontext.Decoder, delimiter jsontext.Kind) bool {
	if decoder.PeekKind() != delimiter {
		return false
	}
	_, err := decoder.ReadToken()
	return err == nil
}

func (s *jsonSchema) findField(quotedName []byte) *jsonField {
	for _, field := range s.fields {
		if len(field.prefix) > len(quotedName) && field.prefix[:len(quotedName)] == string(quotedName) {
			return field
		}
	}
	return nil
}

// appendFields appends the properties of the decoder's next object.
func appendFields(buffer []byte, schema *jsonSchema, decoder *jsontext.Decoder) ([]byte, error) {
	if !skipDelimiter(decoder, '{') {
		return nil, errNotTranscoded
	}
	for seenMask := uint64(0); !skipDelimiter(decoder, '}'); {
		name, err := decoder.ReadValue()
		field := schema.findField(name)
		if err != nil || field == nil || seenMask&field.exclusionMask != 0 || field.isList && !skipDelimiter(decoder, '[') {
			return nil, errNotTranscoded
		}
		if seenMask |= field.exclusionMask; !field.isList {
			buffer, err = appendField(buffer, field, decoder)
		}
		for field.isList && err == nil && !skipDelimiter(decoder, ']') {
			buffer, err = appendField(buffer, field, decoder)
		}
		if err != nil {
			return nil, err
		}
	}
	return buffer, nil
}

// appendField appends the decoder's next value.
func appendField(buffer []byte, field *jsonField, decoder *jsontext.Decoder) (_ []byte, err error) {
	fieldTag := tag(protowire.EncodeTag(field.number, field.wireType))
	if field.message != nil {
		buffer, start := beginMessage(buffer, fieldTag)
		if buffer, err = appendFields(buffer, field.message, decoder); err != nil {
			return nil, err
		}
		return endMessage(buffer, start), nil
	}
	value, err := decoder.ReadValue()
	kind := value.Kind()
	if kind == '"' && bytes.IndexByte(value, '\\') < 0 {
		value = value[1 : len(value)-1]
	} else if kind == '"' {
		value, err = jsontext.AppendUnquote(nil, value)
	}
	switch {
	case err != nil:
		return nil, err
	case field.kind == protoreflect.StringKind && kind == '"':
		return protowire.AppendBytes(appendTag(buffer, fieldTag), value), nil
	case field.kind == protoreflect.BoolKind && (kind == 't' || kind == 'f'):
		return appendFlag(buffer, fieldTag, kind == 't'), nil
	case field.kind == protoreflect.DoubleKind && kind == '0':
		number, err := strconv.ParseFloat(string(value), 64)
		return appendDouble(buffer, fieldTag, number), err
	case field.kind == protoreflect.Int64Kind && hasIntegerPrefix(value):
		number, err := strconv.ParseInt(string(value), 10, 64)
		return appendVarint(buffer, fieldTag, uint64(number)), err
	case field.kind == protoreflect.Uint64Kind && hasIntegerPrefix(value):
		number, err := strconv.ParseUint(string(value), 10, 64)
		return appendVarint(buffer, fieldTag, number), err
	default:
		return nil, errNotTranscoded
	}
}

// hasIntegerPrefix excludes what strconv accepts and JSON does not, such as "+1" and "01".
func hasIntegerPrefix(text []byte) bool {
	digits := bytes.TrimPrefix(text, []byte("-"))
	return len(text) == 1 || len(digits) > 0 && digits[0] > '0'
}
