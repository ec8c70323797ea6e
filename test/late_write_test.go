package test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/clustertest"
)

// plainConnection is an HTTP/1 connection that has no timeout, retry or sequence of its own.
type plainConnection struct {
	*net.TCPConn
	t      testing.TB
	reader *bufio.Reader
}

// dialPlain returns a connection on which the node has committed the position 1 of the key "train".
func (f *fixture) dialPlain(node string) plainConnection {
	f.t.Helper()
	connection := must(new(net.Dialer).DialContext(f.ctx, "tcp", f.Node(node).ClientAddress()))(f.t).(*net.TCPConn)
	f.t.Cleanup(func() { _ = connection.Close() })
	checkNoError(f.t, connection.SetDeadline(time.Now().Add(hangTimeout)))
	c := plainConnection{connection, f.t, bufio.NewReader(connection)}
	waitUntil(f.t, func() error {
		c.sendPosition(1)
		if status, body := c.readResponse(); status != http.StatusOK {
			return errors.New(body)
		}
		return nil
	})
	return c
}

func (c plainConnection) sendCall(method, contentType, body string) {
	c.t.Helper()
	must(fmt.Fprintf(c, "POST /sheaf.v1.SheafService/%s HTTP/1.1\r\nHost: localhost\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n%s",
		method, contentType, len(body), body))(c.t)
}

func (c plainConnection) sendPosition(position int) {
	c.t.Helper()
	c.sendCall("Write", "application/json",
		fmt.Sprintf(`{"tile": "west", "writes": [{"strip": "west-tunnel", "field": "position", "key": "train", "value": {"integer": %d}}]}`, position))
}

func (c plainConnection) readResponse() (status int, body string) {
	c.t.Helper()
	response, err := http.ReadResponse(c.reader, nil)
	checkNoError(c.t, err)
	defer response.Body.Close()
	return response.StatusCode, string(must(io.ReadAll(response.Body))(c.t))
}

func requireClientPortFault(t *testing.T) []localcluster.FaultKind {
	if err := localcluster.FaultClientPort.CheckSupport(); err != nil {
		t.Skip(err)
	}
	return []localcluster.FaultKind{localcluster.FaultClientPort}
}

// K247.
func TestWriteThatHasWaitedInASocketDoesNotStart(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	for _, test := range []struct {
		pause           time.Duration
		closesOutput    bool
		expectedMessage string
	}{{2 * time.Second, false, "may have waited beyond its deadline"}, {0, true, "closed its side of the connection"}} {
		connection, paused := f.dialPlain("n2"), f.selectNodes("n2")
		paused.Pause()
		waitUntil(t, func() error { return checkStopped(f.Node("n2").PID()) })
		if connection.sendPosition(2); test.closesOutput {
			checkNoError(t, connection.CloseWrite())
		}
		time.Sleep(test.pause)
		paused.Resume()
		_, body := connection.readResponse()
		checkContains(t, body, test.expectedMessage)
		checkInteger(t, f.readAgreedCells("west"), "west-tunnel/position/train", 1)
	}
}

// checkStopped returns nil once every thread of the process has stopped.
func checkStopped(processID int) error {
	threads, err := procfs.AllThreads(processID)
	for _, thread := range threads {
		if state, err := thread.Stat(); err == nil && state.State != "T" {
			return fmt.Errorf("thread %d has the state %s, expected T", thread.PID, state.State)
		}
	}
	return err
}

// K247. The node's reset passes the filter, which drops only what the node receives.
func TestConnectionEndsBeforeItsRequestIsRetransmittedLate(t *testing.T) {
	f := startFixture(t, localcluster.Options{Faults: requireClientPortFault(t)})
	idle, watching := f.dialPlain("n0"), f.dialPlain("n0")
	const watch = `{"tile":"west"}`
	watching.sendCall("Watch", "application/connect+json", "\x00\x00\x00\x00"+string(rune(len(watch)))+watch)
	must(watching.reader.Peek(1))(t)
	must(f.BeginFault(localcluster.FaultClientPort, f.selectNodes("n0")))(t)
	idle.sendPosition(2)
	for name, connection := range map[string]plainConnection{"idle": idle, "watching": watching} {
		checkNoError(t, connection.SetDeadline(time.Now().Add(15*time.Second)))
		if _, err := io.Copy(io.Discard, connection.reader); !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("the %s connection has ended with %v, expected a reset", name, err)
		}
	}
}

// K254.
func TestOwnerOfThePreviousReleaseGetsNoFailedWrite(t *testing.T) {
	f := startRelease(t, clustertest.Format5Commit, localcluster.Options{Faults: requireClientPortFault(t)})
	f.installWorkingTree()
	f.restart("n2")
	f.waitUntilRedundant()
	connection := f.dialPlain("n2")
	checkNoError(t, f.Node("n0").SetOpenConnectionsBlocked(true))
	connection.sendPosition(2)
	connection.readResponse()
	checkNoError(t, f.Node("n0").SetOpenConnectionsBlocked(false))
	f.write("west", newPositionWrite("west-tunnel", "train", 3))
	time.Sleep(3 * time.Second) // The next retransmission is due about 3.3 s after the send.
	checkInteger(t, f.readAgreedCells("west"), "west-tunnel/position/train", 3)
}

// K344. The end of the request follows long after the pause, as it does behind a closed receive window on a starved node.
func TestWriteThatIsReadLongAfterAPauseDoesNotStart(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	connection, paused := f.dialPlain("n2"), f.selectNodes("n2")
	paused.Pause()
	waitUntil(t, func() error { return checkStopped(f.Node("n2").PID()) })
	const body = `{"tile": "west", "writes": [{"strip": "west-tunnel", "field": "position", "key": "train", "value": {"integer": 2}}]}`
	must(fmt.Fprintf(connection, "POST /sheaf.v1.SheafService/Write HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n"+
		"Content-Length: %d\r\n\r\n%s", len(body), body[:10]))(t)
	time.Sleep(2 * time.Second)
	paused.Resume()
	time.Sleep(time.Second)
	must(io.WriteString(connection, body[10:]))(t)
	_, response := connection.readResponse()
	checkContains(t, response, "may have waited beyond its deadline")
	checkInteger(t, f.readAgreedCells("west"), "west-tunnel/position/train", 1)
}
