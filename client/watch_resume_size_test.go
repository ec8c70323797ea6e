package client

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
)

func TestResumedWatchFitsInOneRequest(t *testing.T) {
	const maxElementCount = 1 << 17
	for nameBytes, overlapCount := range map[int]int{200: 25_000, 0: 200_000} {
		tile := strings.Repeat("t", nameBytes+1)
		for _, request := range []*sheafv1.WatchRequest{{Tiles: []string{tile}}, {Tile: tile}} {
			w := watch{request: request, overlaps: map[subject]*watchedOverlap{}}
			for index := range overlapCount {
				w.overlaps[subject{overlap: fmt.Sprintf("%0*d", nameBytes, index)}] = &watchedOverlap{tile: tile, digest: 1 << 63}
			}
			w.updateResumeDigests()
			count := len(request.ResumePoints) + len(request.ResumeDigests)
			if size := proto.Size(request); size > maxRequestBytes || count < 9_000 || count >= maxElementCount {
				t.Errorf("the request has %d bytes and %d of %d digests, expected as many as a node accepts", size, count, overlapCount)
			}
		}
	}
}
