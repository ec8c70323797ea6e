package supervisor

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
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
