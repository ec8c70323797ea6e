package bench

import (
	"strings"
	"testing"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
)

func TestReportCountsUnsettledReadsByReasonAcrossShards(t *testing.T) {
	first, second := &tile{node: &node{machine: "m0", site: "s0"}}, &tile{node: &node{machine: "m1", site: "s1"}}
	remote, local := &overlap{tiles: [2]*tile{first, second}}, &overlap{tiles: [2]*tile{first, first}}
	timeout := &sheafv1.ReadOverlapResponse{Reason: sheafv1.UnsettledReason_UNSETTLED_REASON_TIMEOUT}
	var results []*Result
	for index := range 2 {
		result := newShardResult(index, time.Millisecond, 1)
		result.Reads.Unsettled.record(side{remote, index}, timeout)
		result.Reads.Unsettled.record(side{local, 0}, nil)
		results = append(results, reloadResult(t, result))
	}
	merged, err := MergeResults(results)
	if err != nil {
		t.Fatal(err)
	}
	var table strings.Builder
	if err := merged.WriteTable(&table, TableOptions{}); err != nil {
		t.Fatal(err)
	}
	actual := strings.Join(strings.Fields(table.String()), " ")
	for _, expected := range []string{"TIMEOUT between sites 2", "FAILED within a node 2", "m0 3, m1 1, of 2 machines"} {
		if !strings.Contains(actual, expected) {
			t.Errorf("the report is %q, expected it to contain %q", actual, expected)
		}
	}
}
