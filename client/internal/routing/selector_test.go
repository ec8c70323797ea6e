package routing

import (
	"encoding/json"
	"os"
	"strings"
	"testing"
	"time"
)

type routingCase struct {
	Name                      string
	Candidates, Steps         []string
	AwaitsElections, IsPinned bool
}

var outcomesByName = map[string]Outcome{"served": Served, "unserved": Unserved, "overdue": Overdue, "unreachable": Unreachable}

func applyInput(t *testing.T, s *Selector, now time.Duration, input []string) {
	switch input[0] {
	case "call":
		s.RecordCall(now, input[1], outcomesByName[input[2]])
	case "probe":
		s.RecordProbe(now, input[1], outcomesByName[input[2]])
	case "owner":
		s.OfferOwner(input[1], input[2] == "callable")
	case "retry":
		s.RetryOwner()
	case "wait":
	default:
		t.Fatalf("unknown input %q", input)
	}
}

func (c routingCase) run(t *testing.T) {
	reachability, selectors := new(Reachability), map[string]*Selector{}
	for _, step := range c.Steps {
		input, expected, _ := strings.Cut(step, " => ")
		words := strings.Fields(input)
		now, err := time.ParseDuration(words[0] + "ms")
		if err != nil {
			t.Fatal(err)
		}
		s := selectors[words[1]]
		if s == nil {
			s = &Selector{Address: c.Candidates[0], Reachability: reachability, AwaitsElections: c.AwaitsElections, IsPinned: c.IsPinned}
			selectors[words[1]] = s
		}
		deadline := s.Deadline()
		applyInput(t, s, now, words[2:])
		probed := s.Advance(now, c.Candidates)
		actual := s.Address
		if probed != "" {
			actual += " probe " + probed
		}
		if actual != expected {
			t.Fatalf("step %q gives %q", step, actual)
		}
		if words[2] == "wait" && probed != "" && deadline > now || s.Deadline() <= now {
			t.Fatalf("step %q has the deadline %v before it and %v after it", step, deadline, s.Deadline())
		}
	}
}

func TestRoutingCases(t *testing.T) {
	data, err := os.ReadFile("../../testdata/routing_cases.json")
	if err != nil {
		t.Fatal(err)
	}
	var table struct{ Cases []routingCase }
	if err := json.Unmarshal(data, &table); err != nil || len(table.Cases) == 0 {
		t.Fatalf("the table has %d cases and error %v", len(table.Cases), err)
	}
	for _, c := range table.Cases {
		t.Run(c.Name, c.run)
	}
}
