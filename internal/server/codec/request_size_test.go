package codec

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
)

// K470.
func TestListsOfEveryRequestAreCountedBeforeTheyAreDecoded(t *testing.T) {
	for _, count := range []int{maxElementCount, maxElementCount + 100} {
		names, digests := make([]string, count), map[string]uint64{}
		for index := range count {
			digests[fmt.Sprint(index)] = 1
		}
		for index, request := range []proto.Message{
			&sheafv1.ForwardWritesRequest{Requests: make([][]byte, count)},
			&sheafv1.ForwardWatchRequest{Watch: &sheafv1.WatchRequest{Overlaps: names}},
			&sheafv1.ForwardWatchRequest{Watch: &sheafv1.WatchRequest{ResumeDigests: digests}},
			&sheafv1.ForwardWatchRequest{DowngradedEvents: slices.Repeat([]*sheafv1.DowngradedEvent{{}}, count)},
			&sheafv1.CreateTokenRequest{Token: &sheafv1.Token{Labels: names}},
		} {
			// The errors are ignored because the requests are valid.
			binary, _ := proto.Marshal(request)
			text, _ := protojson.Marshal(request)
			decoded := request.ProtoReflect().New().Interface()
			for _, err := range []error{Binary{}.Unmarshal(binary, decoded), JSON{}.Unmarshal(text, decoded)} {
				if isRefused := err != nil && strings.Contains(err.Error(), "elements"); isRefused != (count > maxElementCount) {
					t.Errorf("request %d with %d elements gives %v, expected a refusal above %d", index, count, err, maxElementCount)
				}
			}
		}
	}
}
