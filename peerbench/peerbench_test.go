package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestValuesIdentifyTheirWrite(t *testing.T) {
	for _, sequence := range []int{0, 24, 1<<31 - 1} {
		value := formatValue(513, sequence)
		if runID, actual := parseValue(value); runID != 513 || actual != sequence || len(value) < 8 || len(value) > 32 {
			t.Errorf("value %q parses as run %d and sequence %d, expected 513 and %d in 8 to 32 bytes", value, runID, actual, sequence)
		}
	}
}

func TestParseScenario(t *testing.T) {
	if actual, err := parseScenario("5000:loss@32", 64); err != nil || actual != (scenario{5000, "loss", 32}) {
		t.Errorf("scenario is %+v with error %v, expected 5000, loss and 32", actual, err)
	}
	for _, text := range []string{"", "0", "5000:flood", "saturation@65"} {
		if _, err := parseScenario(text, 64); err == nil {
			t.Errorf("%q was accepted, expected an error", text)
		}
	}
}

func TestSummaryListsEachLeaderLoss(t *testing.T) {
	runs := []*runResult{{scenario: scenario{Rate: 2000}}}
	for _, gap := range []float64{300, 100, 200} {
		runs = append(runs, &runResult{
			scenario: scenario{Rate: 2000, Fault: "freeze-leader"}, IdleCPUPercent: 0.25, AcknowledgementP50: 2, AcknowledgementP99: gap,
			LongestStall: gap, LongestWatcherStall: findLongestGap([]int64{int64(gap+11) * 1e6, 0, 1e6}),
		})
	}
	var output strings.Builder
	if err := printLeaderLosses(&output, []string{"etcd-failover"}, [][]*runResult{runs}); err != nil {
		t.Fatal(err)
	}
	_, rows, _ := strings.Cut(output.String(), "p99 ack, ms\n")
	expected := "etcd-failover freeze-leader 200 (300) 210 (310) 0 (0) 0.25 (0.25) 2.0 (2.0) 200 (300)"
	if actual := strings.Join(strings.Fields(rows), " "); actual != expected {
		t.Errorf("rows are %q, expected %q", actual, expected)
	}
}

func TestSummaryComparesWithEachPeersBestConfiguration(t *testing.T) {
	var paths []string
	for name, rates := range map[string][]string{"sheafstore.a": {"900", "1500", "1600"}, "valkey.a": {"100"}, "valkey.b": {"500"}, "etcd.a": {"400"}} {
		peerName, _, _ := strings.Cut(name, ".")
		content := ""
		for _, rate := range rates {
			content += `{"peer": "` + peerName + `", "batch_size": 1, "writes_per_s": ` + rate + `, "watch_p99_ms": ` + rate + "}\n"
		}
		paths = append(paths, filepath.Join(t.TempDir(), name))
		if err := os.WriteFile(paths[len(paths)-1], []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	var output strings.Builder
	if err := printSummary(&output, paths); err != nil {
		t.Fatal(err)
	}
	expected := "saturation, 1/request, writes/s 1500 (900)* 500 (500) 400 (400) - 3.00x"
	if actual := strings.Join(strings.Fields(strings.Split(output.String(), "\n")[1]), " "); actual != expected {
		t.Errorf("first row is %q, expected %q", actual, expected)
	}
}
