package storm

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
)

// IsNamespaceNew reports whether no network interface was up at the first call, as in a new network
// namespace. Only there does this package change packet filters and queues.
var IsNamespaceNew = sync.OnceValue(func() bool {
	interfaces, err := net.Interfaces()
	return err == nil && !slices.ContainsFunc(interfaces, func(i net.Interface) bool { return i.Flags&net.FlagUp != 0 })
})

// RunInNewNamespace runs this executable with arguments in a network namespace that ends with it.
func RunInNewNamespace(ctx context.Context, arguments []string) error {
	path, err := os.Executable()
	if err != nil {
		return err
	}
	command := exec.CommandContext(ctx, path, arguments...)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	// The child deletes its nodes' data before it exits.
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	if err = command.Run(); errors.Is(err, syscall.EPERM) {
		return fmt.Errorf("create a network namespace, which needs root: %w", err)
	} else if err != nil {
		return fmt.Errorf("run in a new network namespace: %w", err)
	}
	return nil
}

// runTool runs a program of iproute2 or nftables with input, and returns its output.
func runTool(ctx context.Context, input, name string, arguments ...string) ([]byte, error) {
	if !IsNamespaceNew() {
		return nil, fmt.Errorf("run %s: expected a new network namespace, and this one had an interface that was up", name)
	}
	var diagnostics bytes.Buffer
	command := exec.CommandContext(ctx, name, arguments...)
	command.Stdin, command.Stderr = strings.NewReader(input), &diagnostics
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("run %s: %w: %s", name, err, bytes.TrimSpace(diagnostics.Bytes()))
	}
	return output, nil
}
