package codec

import (
	"bytes"

	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
)

const (
	// elementOverheadBytes is the memory of a decoded and resolved element of a list, beyond its encoded size.
	elementOverheadBytes = 160
	// maxElementCount limits the elements of a read or a watch. An empty one takes two bytes in the request.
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

func hasLists(message proto.Message) bool {
	switch message.(type) {
	case *sheafv1.ReadTileRequest, *sheafv1.WatchRequest, *sheafv1.StreamChangesRequest, *sheafv1.ForwardChangesRequest:
		return true
	default:
		return false
	}
}

// checkJSONCount is checkEncodedCount for JSON.
func checkJSONCount(data []byte, message proto.Message) error {
	if !hasLists(message) || len(data) < maxElementCount {
		return nil
	}
	const elementDepth = 2
	decoder := jsontext.NewDecoder(bytes.NewBuffer(data), jsontext.AllowDuplicateNames(true))
	for count := 0; ; {
		if decoder.StackDepth() == elementDepth {
			count++
		}
		if _, syntaxError := decoder.ReadToken(); syntaxError != nil || count > maxElementCount {
			return checkElementCount(count) // The decoder reports malformed input.
		}
	}
}

// checkEncodedCount refuses the wire format of a read or a watch that would grow too much in its decoder.
func checkEncodedCount(data []byte, message proto.Message) error {
	if !hasLists(message) {
		return nil
	}
	for count := 1; len(data) > 0; count++ {
		_, _, size := protowire.ConsumeField(data)
		if err := checkElementCount(count); size < 0 || err != nil {
			return err // The decoder reports malformed input.
		}
		data = data[size:]
	}
	return nil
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
