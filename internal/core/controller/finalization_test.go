package controller

import (
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
)

// K621
func TestFinalizationTimeOutlastsItsAuditEntry(t *testing.T) {
	trail := clusterstate.AuditTrail{}.Append(clusterstate.AuditEntry{Revision: 1, Time: time.Unix(1, 0), Action: "cluster drain"})
	if actual := FindFinalizationTime(trail); !actual.IsZero() {
		t.Fatalf("a trail without a finalization gives the time %v, expected none", actual)
	}
	expected := time.Unix(2, 0)
	trail = trail.Append(clusterstate.AuditEntry{Revision: 2, Time: expected, Action: FinalizationAction})
	for index := range clusterstate.MaxAuditEntryCount {
		if actual := FindFinalizationTime(trail); !actual.Equal(expected) {
			t.Fatalf("after %d further entries the time is %v, expected %v", index, actual, expected)
		}
		trail = trail.Append(clusterstate.AuditEntry{Revision: uint64(3 + index), Time: time.Unix(int64(3+index), 0), Action: "cluster move-tile"})
	}
	if actual := FindFinalizationTime(trail); !actual.Equal(trail[0].Time) {
		t.Errorf("a full trail without the entry gives the time %v, expected its oldest, %v", actual, trail[0].Time)
	}
}
