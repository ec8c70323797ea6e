package codec

import (
	"bytes"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
)

const (
	// elementOverheadBytes is the memory of a decoded and resolved element of a list, beyond its encoded size.
	elementOverheadBytes = 160
	// maxElementCount limits the elements of all lists of a request. An empty one takes two bytes in the request.
	maxElementCount = 1 << 17
	// tileIDsPerElement is the number of a district's tile IDs that take the memory of one element.
	tileIDsPerElement = 8
)

func checkKeyCount(count int) error {
	if count > maxKeyCount {
		return newInvalidArgument("the request has %d keys; the limit is %d keys", count, maxKeyCount)
	}
	return nil
}

func checkElementCount(count int) error {
	if count > maxElementCount {
		return newInvalidArgument("the lists of the request have over %d elements", maxElementCount)
	}
	return nil
}

// mayExceedElementCount reports that data, in either encoding, must be counted before it is decoded into message. An element takes at
// least two bytes. A part of a restore has as many records as the snapshot's, and responses come from other nodes.
func mayExceedElementCount(data []byte, message proto.Message) bool {
	_, isRestore := message.(*sheafv1.RestoreTileRequest)
	return len(data) > 2*maxElementCount && !isRestore && strings.HasSuffix(string(message.ProtoReflect().Descriptor().Name()), "Request")
}

// checkJSONCount is checkEncodedCount for JSON.
func checkJSONCount(data []byte, message proto.Message) error {
	if !mayExceedElementCount(data, message) {
		return nil
	}
	// An object with more names and values than any message has is a map.
	const maxMessageTokenCount = 128
	decoder := jsontext.NewDecoder(bytes.NewBuffer(data), jsontext.AllowDuplicateNames(true))
	for count := 0; ; {
		parent, tokenCount := decoder.StackIndex(decoder.StackDepth())
		token, syntaxError := decoder.ReadToken()
		if syntaxError != nil {
			return nil //nolint:nilerr // The decoder reports malformed input.
		}
		if parent == '[' && token.Kind() != ']' || parent == '{' && tokenCount > maxMessageTokenCount && tokenCount%2 == 1 {
			count++
		}
		if err := checkElementCount(count); err != nil {
			return err
		}
	}
}

// checkEncodedCount refuses the wire format of a request that would grow too much in its decoder.
func checkEncodedCount(data []byte, message proto.Message) error {
	if !mayExceedElementCount(data, message) {
		return nil
	}
	return checkElementCount(countEncodedElements(data, message.ProtoReflect().Descriptor()))
}

// countEncodedElements includes those of nested messages. A packed list counts as one. The decoder reports malformed input.
func countEncodedElements(data []byte, descriptor protoreflect.MessageDescriptor) (count int) {
	for len(data) > 0 && count <= maxElementCount {
		number, wireType, size := protowire.ConsumeField(data)
		if size < 0 {
			break
		}
		field := descriptor.Fields().ByNumber(number)
		if field != nil && field.Cardinality() == protoreflect.Repeated {
			count++
		}
		if field != nil && field.Message() != nil && wireType == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(data)
			nested, _ := protowire.ConsumeBytes(data[tagSize:])
			count += countEncodedElements(nested, field.Message())
		}
		data = data[size:]
	}
	return count
}

// MeasureRequest approximates the memory of a decoded request and its copies, or refuses it for the length of its lists.
func MeasureRequest(message proto.Message) (size int, err error) {
	count := 0
	switch request := message.(type) {
	case *sheafv1.ReadTileRequest:
		count, err = len(request.Keys)+len(request.Strips), checkKeyCount(len(request.Keys))
	case *sheafv1.WatchRequest:
		count = len(request.GetOverlaps()) + len(request.GetResumeDigests()) +
			len(request.GetTiles()) + len(request.GetStrips()) + len(request.GetResumePoints())
	case *sheafv1.StreamChangesRequest:
		count = len(request.Tiles) + len(request.Cursors)
	case *sheafv1.ForwardWatchRequest:
		count = len(request.Watch.GetOverlaps()) + len(request.Watch.GetResumeDigests()) + len(request.Part.GetStrips()) +
			len(request.Part.GetTileIds())/tileIDsPerElement
	}
	if err == nil {
		err = checkElementCount(count)
	}
	return 2*proto.Size(message) + count*elementOverheadBytes, err
}
