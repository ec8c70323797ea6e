package bench

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
)

func TestWrongValueInTheTimedReadsIsAViolation(t *testing.T) {
	for value, expectedViolation := range map[int64]string{99: "", 98: "an agreed read lists version 1"} { // 99 at tile a is 1 at b.
		r, codec := &run{plan: createPairPlan(t)}, new(statusCodec)
		data, _ := proto.Marshal(&sheafv1.ReadOverlapResponse{Cells: []*sheafv1.Cell{
			{Strip: "s", Field: "position", Key: r.getKeyName(0), Value: client.Integer(value), Version: &sheafv1.Version{Timestamp: 1, Origin: "a"}},
		}})
		for range checkedReadInterval {
			response := new(sheafv1.ReadOverlapResponse)
			if err := codec.Unmarshal(data, response); err != nil {
				t.Fatal(err)
			}
			r.checkCells(r.model.tilesByName["a"], response.Cells, true)
		}
		r.history.writes, r.history.final = wrapSlice([]writeRecord{commitWrite(a1, version{})}), listSiblings(0, a1)
		result := newResult(r.Workload)
		analyzeHistory(r.plan, &r.history, nil, result)
		if err := result.Err(); (err == nil) != (expectedViolation == "") || err != nil && !strings.Contains(err.Error(), expectedViolation) || result.CheckedEventValueCount != 1 {
			t.Errorf("value %d gave %v after %d checks, expected %q after one", value, err, result.CheckedEventValueCount, expectedViolation)
		}
	}
}
