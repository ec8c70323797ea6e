package archive

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
)

func TestWarningNeedsEveryNodeClockToDiffer(t *testing.T) {
	for expectedCount, offsets := range [][]time.Duration{{time.Hour, 0}, {time.Hour, -time.Hour}} {
		var output strings.Builder
		progress := &progressLog{logger: slog.New(slog.NewTextHandler(&output, nil))}
		for second := range 15 {
			now := startTime.Add(time.Duration(second) * time.Second)
			change := &sheafv1.Change{Time: uint64(now.Add(offsets[second%2]).UnixMicro())}
			progress.logResponse(&sheafv1.StreamChangesResponse{Tiles: []*sheafv1.TileChanges{{Changes: []*sheafv1.Change{change}}}}, now)
		}
		if count := strings.Count(output.String(), "its clock differs"); count != expectedCount {
			t.Errorf("the offsets %v give %d warnings, expected %d", offsets, count, expectedCount)
		}
	}
}
