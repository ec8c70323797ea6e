package bench

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
)

// timedRead is a response that lists version a1 of key 0. Its written value is 99 at tile a, and 1 at b.
type timedRead struct {
	tile     string
	value    int64
	isAgreed bool
}

func TestOneWrongCellAmongTheTimedReadsIsAViolation(t *testing.T) {
	correct := timedRead{"a", 99, true}
	for name, test := range map[string]struct {
		reads       []timedRead
		isViolation bool
	}{
		"repeated correct reads":                    {[]timedRead{correct, correct, correct}, false},
		"a wrong value between correct ones":        {[]timedRead{correct, {"a", 98, true}, correct}, true},
		"the same bytes at the other tile":          {[]timedRead{correct, {"b", 99, true}}, true},
		"a wrong value that was unsettled at first": {[]timedRead{{"a", 98, false}, {"a", 98, true}}, true},
	} {
		t.Run(name, func(t *testing.T) {
			p := createPairPlan(t)
			r := &run{plan: p, result: newResult(p.Workload), checkedCells: newCheckedCells(p.getKeyCount())}
			for _, read := range test.reads {
				version := &sheafv1.Version{Timestamp: 1, Origin: "a"}
				data, _ := proto.Marshal(&sheafv1.ReadOverlapResponse{Version: 7, Cells: []*sheafv1.Cell{
					{Strip: "foreign", Field: "position", Key: r.getKeyName(0), Value: client.Integer(5), Version: version},
					{Strip: "s", Field: "position", Key: r.getKeyName(0), Value: client.Integer(read.value), Version: version},
				}})
				response := new(sheafv1.ReadOverlapResponse)
				if err := (packingCodec{}).Unmarshal(data, response); err != nil || response.Version != 7 {
					t.Fatalf("the response is {%v} with error %v, expected version 7", response, err)
				}
				// A shared call clones its response.
				r.checkCells(r.model.tilesByName[read.tile], proto.CloneOf(response).Cells, read.isAgreed)
			}
			r.history.writes, r.history.final = wrapSlice([]writeRecord{commitWrite(a1, version{})}), listSiblings(0, a1)
			analyzeHistory(r.plan, &r.history, nil, r.result)
			err := r.result.Err()
			if (err != nil) != test.isViolation || err != nil && !strings.Contains(err.Error(), "an agreed read lists version 1") {
				t.Errorf("error is %v, expected a violation: %t", err, test.isViolation)
			}
			if readCount := int64(len(test.reads)); r.result.ReadCells != (ReadCellCounts{2 * readCount, readCount}) {
				t.Errorf("the counts are %+v, expected one own and one foreign cell in each of %d reads", r.result.ReadCells, readCount)
			}
			if !test.isViolation && r.result.CheckedEventValueCount != 1 {
				t.Errorf("%d values were analysed, expected 1 for equal cells", r.result.CheckedEventValueCount)
			}
		})
	}
}

func TestReadThatWaitedTooLongFailsUnsent(t *testing.T) {
	p := createPairPlan(t)
	// The run has no client, so it could send nothing.
	r := &run{plan: p, result: newResult(p.Workload), createdAt: time.Now().Add(-p.Warmup - 2*maxReadDelay)}
	r.readTile(t.Context(), p.tiles[0], p.Warmup)
	r.readOverlap(t.Context(), side{p.readOverlaps[0], 0}, p.Warmup)
	if tiles, overlaps := r.result.Latencies[TileRead].infiniteCount, r.result.Latencies[OverlapRead].infiniteCount; tiles != 1 || overlaps != 1 {
		t.Errorf("%d tile reads and %d overlap reads count as infinite, expected one of each", tiles, overlaps)
	}
}
