package topology

import (
	"errors"
	"strings"
	"testing"
)

func TestBudgetCountsOneOverlapAtATimeAndAllOtherEntries(t *testing.T) {
	const budgetBytes = 1 << 20
	repeat := func(element string, count int) string { return strings.Repeat(element+",", count) + element }
	for name, testCase := range map[string]struct {
		text      string
		isRefused bool
	}{
		"many overlaps":       {`{"overlaps":[` + repeat(`{"strips":[{},{}]}`, 20_000) + `]}`, false},
		"commas in a string":  {`{"cluster_id":"\\\"` + repeat("", 20_000) + `"}`, false},
		"one large overlap":   {`{"overlaps":[{"strips":[` + repeat("{}", 20_000) + `]}]}`, true},
		"many tiles":          {`{"overlaps":[],"tiles":[` + repeat("{}", 20_000) + `]}`, true},
		"long string":         {`{"cluster_id":"` + strings.Repeat("x", budgetBytes) + `"}`, true},
		"list after an error": {`{"overlaps":[x],"tiles":[{"private_strips":[` + repeat(`""`, 20_000) + `]}]}`, true},
	} {
		budget := NewMemoryBudget(budgetBytes)
		_, err := Scan(budget.LimitSource(NewSource([]byte(testCase.text))), func([]byte) error { return nil })
		if (budget.Err() != nil) != testCase.isRefused || !errors.Is(err, budget.Err()) {
			t.Errorf("%s: the error is %v and that of the budget %v, expected a refusal: %t", name, err, budget.Err(), testCase.isRefused)
		}
	}
}
