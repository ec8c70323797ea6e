package bench

import (
	"strings"
	"testing"
	"time"
)

func TestIntervalRowMergesItsSeconds(t *testing.T) {
	result := newResult(NewWorkload(1))
	for index := range result.Timeline {
		result.Timeline[index].AcknowledgedCount = int64(10 * index)
		result.Timeline[index].Acknowledgement.Record(Infinite)
		result.Timeline[index].Agreed.Record(time.Millisecond)
	}
	interval, err := ParseInterval("2-5")
	var table strings.Builder
	if err == nil {
		err = result.writeTimeline(&table, []Interval{interval})
	}
	if expected := "\n2-5\t30\t3\t"; err != nil || !strings.Contains(table.String(), expected) {
		t.Errorf("the table is %q with error %v, expected the row %q", table.String(), err, expected)
	}
	if result.writeTimeline(&table, []Interval{{2, 21}}) == nil {
		t.Error("expected an error for an interval that ends after the run")
	}
	for _, text := range []string{"", "3", "5-5", "-1-4", "1s-2s"} {
		if _, err := ParseInterval(text); err == nil {
			t.Errorf("ParseInterval(%q) succeeded, expected an error", text)
		}
	}
}
