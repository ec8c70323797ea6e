package check

import (
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
)

// The owner a has the backups b and c in other sites, and d in its own. Node e is in a fourth site.
func TestLackedBackupWithSites(t *testing.T) {
	for name, test := range map[string]struct {
		senders, receivers string
		expected           bool
	}{
		"no path":                  {"a", "b c d e", true},
		"only the owner's site":    {"a d", "b c e", true},
		"a relay in a fourth site": {"a", "b c d", false},
		"one backup in reach":      {"a c", "b d e", false},
	} {
		e := &environment{nodes: map[string]*nodeFacts{}, links: map[[2]string]*linkFacts{}}
		for node, site := range map[string]string{"a": "s0", "b": "s1", "c": "s2", "d": "s0", "e": "s3"} {
			e.findNode(node).site = site
		}
		cut := history.Cut{Senders: strings.Fields(test.senders), Receivers: strings.Fields(test.receivers)}
		fault := &history.Fault{Until: time.Minute, Cuts: []history.Cut{cut}}
		e.addFault(&history.Record{End: time.Minute, Event: &history.Event{Fault: fault}})
		tile := &tileFacts{placements: []placement{{interval: interval{0, forever}, nodes: []string{"a", "b", "c", "d"}}}}
		if actual := e.lackedBackup(tile, []string{"a"}, time.Second, 2*time.Second); actual != test.expected {
			t.Errorf("%s: lackedBackup is %t, expected %t", name, actual, test.expected)
		}
	}
}
