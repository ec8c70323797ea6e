package main

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// runTopologyCommand runs 'sheaf topology' in this process and returns its standard output and error.
func runTopologyCommand(arguments ...string) (stdout, stderr string, err error) {
	var output, errorOutput bytes.Buffer
	command := newTopologyCommand()
	command.SilenceErrors, command.SilenceUsage = true, true
	command.SetArgs(arguments)
	command.SetOut(&output)
	command.SetErr(&errorOutput)
	err = command.Execute()
	return output.String(), errorOutput.String(), err
}

func TestTopologyCommandsRepairARing(t *testing.T) {
	saveFile := func(text string) string {
		path := filepath.Join(t.TempDir(), "topology.json")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	ring, _, err := runTopologyCommand("generate", "--shape", "ring", "--tiles", "6", "--hosts", "a.example, b.example,c.example")
	if err != nil {
		t.Fatal(err)
	}
	surveyed := saveFile(strings.NewReplacer(`"generation": 1`, `"generation": 2`).Replace(
		strings.Replace(ring, `{"name":"line","maps":{"position":[{}`, `{"name":"line","maps":{"position":[{"offset":6}`, 1)))

	var report topologyCheckReport
	output, _, err := runTopologyCommand("check", "--json", surveyed)
	if err == nil || json.Unmarshal([]byte(output), &report) != nil || len(report.Errors) != 1 || !strings.Contains(report.Errors[0].Message, "misclosure") {
		t.Fatalf("check gave error %v and %s, expected one loop that does not close", err, output)
	}
	output, moved, err := runTopologyCommand("calibrate", surveyed)
	if err != nil || !strings.Contains(moved, "offsets moved: 6") {
		t.Fatalf("calibrate gave error %v and %s, expected 6 offsets to move", err, moved)
	}
	calibrated := saveFile(output)
	if output, _, err := runTopologyCommand("check", calibrated); err != nil || !strings.Contains(output, "λ₂ 1,") {
		t.Errorf("check gave error %v and %s, expected λ₂ 1", err, output)
	}
	if output, _, err := runTopologyCommand("diff", saveFile(ring), calibrated); err != nil || !strings.Contains(output, "\nsafe:") {
		t.Errorf("diff gave error %v and %s, expected a safe change", err, output)
	}
	if output, _, err := runTopologyCommand("diff", calibrated, saveFile(ring)); err == nil || !strings.Contains(output, "unsafe: generation") {
		t.Errorf("diff gave error %v and %s, expected a refusal of the lower generation", err, output)
	}
	relocated := saveFile(strings.NewReplacer(`"generation": 1`, `"generation": 2`, `"machine":"m0"`, `"machine":"m3"`).Replace(ring))
	if output, _, err := runTopologyCommand("diff", saveFile(ring), relocated); err == nil || !strings.Contains(output, "add a node there") {
		t.Errorf("diff gave error %v and %s, expected a refusal of a node that changes its machine", err, output)
	}
	if _, _, err := runTopologyCommand("chekc", calibrated); err == nil {
		t.Error("an unknown subcommand succeeded")
	}
}

func TestCommandsThatRewriteAFileKeepItsBaseGeneration(t *testing.T) {
	const feedPath, property = "../../internal/tooling/gtfs/testdata/ring", `"base_generation": 1,` + "\n  " + `"base_digest": "0123456789abcdef",`
	imported, _, err := runTopologyCommand("import-gtfs", feedPath)
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), "topology.json")
	if err := os.WriteFile(path, []byte("{"+property+imported[1:]), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, arguments := range [][]string{{"calibrate", path}, {"place", path}, {"import-gtfs", feedPath, "--extend", path}} {
		if output, _, err := runTopologyCommand(arguments...); err != nil || !strings.Contains(output, property) {
			t.Errorf("%s gave error %v, expected an output with %s", arguments[0], err, property)
		}
	}
}
