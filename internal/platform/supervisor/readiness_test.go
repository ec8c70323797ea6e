package supervisor

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

func TestNodeStartsAlthoughItsHostCannotReachItsClientAddress(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer server.Close()
	// The kernel refuses a TCP connection to a multicast address, and sends nothing.
	script := fmt.Sprintf("echo listening 224.0.0.1:%d >&4; exec sleep 600", server.Listener.Addr().(*net.TCPAddr).Port)
	set, err := NewNodeSet(Options{
		BinaryPath: "/bin/sh", DataDirectory: t.TempDir(), Bootstrap: true, usesNotifiedAddresses: true,
		OpenTopology: func(string) (*os.File, error) { return os.Open(os.DevNull) },
		StartProcess: func(_ string, command *exec.Cmd) (*Process, error) {
			command.Args = []string{"sh", "-c", script}
			return StartProcess(command)
		},
	}, []topology.NodeSpec{{Name: "n0", Machine: "m0"}})
	if err != nil {
		t.Fatal(err)
	}
	defer set.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if err := set.Nodes().Restart(ctx); err != nil || set.Nodes()[0].needsBootstrap {
		t.Errorf("the start returned %v, expected a ready node whose next start has no --bootstrap", err)
	}
}

func TestMachineStartsNextNodeOnceOneHasLoaded(t *testing.T) {
	// No node listens before the last has loaded.
	markerPath := filepath.Join(t.TempDir(), "last-node-loaded")
	set, err := NewNodeSet(Options{
		BinaryPath: "/bin/sh", DataDirectory: t.TempDir(), usesNotifiedAddresses: true,
		OpenTopology: func(string) (*os.File, error) { return os.Open(os.DevNull) },
		StartProcess: func(name string, command *exec.Cmd) (*Process, error) {
			script := `echo loaded >&4; [ "$1" = n2 ] && : >"$2"; until [ -e "$2" ]; do sleep 0.01; done
				echo listening 127.0.0.1:0 >&4; exec sleep 600`
			command.Args = []string{"sh", "-c", script, "sh", name, markerPath}
			return StartProcess(command)
		},
	}, []topology.NodeSpec{{Name: "n0", Machine: "m0"}, {Name: "n1", Machine: "m0"}, {Name: "n2", Machine: "m0"}})
	if err != nil {
		t.Fatal(err)
	}
	defer set.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	m := &machine{nodes: set, supervisor: New(slog.New(slog.DiscardHandler))}
	defer m.supervisor.Release(set.Nodes())
	if err := m.startNodes(ctx); err != nil || ctx.Err() != nil {
		t.Errorf("startNodes returned %v with the context's error %v, expected three listening nodes", err, ctx.Err())
	}
}
