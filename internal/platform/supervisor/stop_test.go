package supervisor

import (
	"os"
	"os/exec"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

func TestStopFailsOnlyForANodeThatHadStarted(t *testing.T) {
	for name, test := range map[string]struct {
		script       string
		expectsError bool
	}{
		"failed start":        {`trap 'exit 1' TERM`, false},
		"failed shutdown":     {`trap 'exit 1' TERM; echo listening 127.0.0.1:1 >&4`, true},
		"killed during start": {`trap 'kill -KILL $$' TERM`, true},
	} {
		t.Run(name, func(t *testing.T) {
			reader, writer, err := os.Pipe()
			if err != nil {
				t.Fatal(err)
			}
			defer reader.Close()
			defer writer.Close()
			set, err := NewNodeSet(Options{
				BinaryPath: "/bin/sh", DataDirectory: t.TempDir(), Output: writer, usesNotifiedAddresses: true,
				OpenTopology: func(string) (*os.File, error) { return os.Open(os.DevNull) },
				StartProcess: func(_ string, command *exec.Cmd) (*Process, error) {
					command.Args = []string{"sh", "-c", test.script + "; echo; while :; do sleep 0.01; done"}
					return StartProcess(command)
				},
			}, []topology.NodeSpec{{Name: "n0", Machine: "m0"}})
			if err != nil {
				t.Fatal(err)
			}
			defer set.Close()
			if err = set.Nodes().Apply(func(node *Node) error { return node.start(t.Context(), nil) }); err != nil {
				t.Fatal(err)
			}
			// The script writes a line once it has set its trap.
			if _, err = reader.Read(make([]byte, 1)); err != nil {
				t.Fatal(err)
			}
			if err = set.Nodes().Stop(); (err != nil) != test.expectsError {
				t.Errorf("Stop returned %v, expected an error: %t", err, test.expectsError)
			}
		})
	}
}
