package supervisor

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"syscall"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
)

// A signal has no reply, so a caller that needs the result of a reload connects to a Unix socket instead. Each connection
// is one request, and gets one reloadResult in JSON.

// acceptRetryInterval follows a failure of accept(2), such as a lack of descriptors.
const acceptRetryInterval = 100 * time.Millisecond

type reloadResult struct {
	// Error is empty if the reload is complete.
	Error string `json:"error"`
}

// listenForReloads sends each connection to requests until ctx ends. closeSocket also deletes the file.
func listenForReloads(ctx context.Context, path string, requests chan<- net.Conn) (closeSocket func() error, err error) {
	if status, err := os.Lstat(path); err == nil && status.Mode().Type() == fs.ModeSocket {
		// A datagram socket cannot connect to a listener, so this starts no reload. Linux refuses it differently if none remains.
		if _, err := net.Dial("unixgram", path); !errors.Is(err, syscall.ECONNREFUSED) {
			return nil, fmt.Errorf("another process listens on the control socket %s", path)
		}
		_ = os.Remove(path) // Listen reports a file that remains.
	}
	listener, err := net.Listen("unix", path)
	if err != nil {
		return nil, fmt.Errorf("create the control socket: %w", err)
	}
	if err := os.Chmod(path, 0o600); err != nil {
		return nil, errors.Join(fmt.Errorf("restrict the control socket: %w", err), listener.Close())
	}
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				if errors.Is(err, net.ErrClosed) || wait.Sleep(ctx, acceptRetryInterval) != nil {
					return
				}
				continue
			}
			select {
			case requests <- connection:
			case <-ctx.Done():
				answerReload(connection, errStopping)
			}
		}
	}()
	return listener.Close, nil
}

// answerReload closes connection, which is nil for a signal. The caller may have stopped waiting.
func answerReload(connection net.Conn, err error) {
	if connection == nil {
		return
	}
	var result reloadResult
	if err != nil {
		result.Error = err.Error()
	}
	_ = connection.SetWriteDeadline(time.Now().Add(probeTimeout))
	_ = json.NewEncoder(connection).Encode(result)
	_ = connection.Close()
}

// RequestReload makes the machine with the control socket at path reload its file, and returns the result.
// The end of ctx ends only the waiting.
func RequestReload(ctx context.Context, path string) error {
	connection, err := new(net.Dialer).DialContext(ctx, "unix", path)
	if err != nil {
		return fmt.Errorf("no 'sheaf machine' of this release listens on the control socket; restart it, or send it SIGHUP: %w", err)
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	var result reloadResult
	switch err := json.NewDecoder(connection).Decode(&result); {
	case err != nil && ctx.Err() != nil:
		return fmt.Errorf("the reload has not ended, and goes on; the machine's log says what it waits for: %w", context.Cause(ctx))
	case err != nil:
		return fmt.Errorf("read the result of the reload: %w", err)
	case result.Error != "":
		return fmt.Errorf("reload failed: %s", result.Error)
	}
	return nil
}
