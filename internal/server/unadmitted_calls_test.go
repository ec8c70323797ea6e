package server

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

const healthCheckPath = "/grpc.health.v1.Health/Check"

// rawConnection is an HTTP/2 connection whose client grants no flow control window, and so takes no response body.
type rawConnection struct {
	net.Conn
	framer   *http2.Framer
	streamID uint32
}

func (n *testNode) dialRawConnection(t *testing.T) *rawConnection {
	scheme, address, _ := strings.Cut(n.url, "://")
	socket, err := memnet.Dial(t.Context(), "tcp", address)
	requireNoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	requireNoError(t, socket.SetDeadline(time.Now().Add(time.Minute)))
	connection := &rawConnection{Conn: socket}
	if scheme == "https" {
		config := n.httpClient.Transport.(*http.Transport).TLSClientConfig.Clone()
		config.ServerName, config.NextProtos = "127.0.0.1", []string{"h2"}
		connection.Conn = tls.Client(socket, config)
	}
	_, err = io.WriteString(connection, http2.ClientPreface)
	requireNoError(t, err)
	connection.framer = http2.NewFramer(connection, connection)
	connection.framer.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	requireNoError(t, connection.framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}))
	return connection
}

// startCall sends the headers of a request, and leaves its body open. headers alternates names and values.
func (c *rawConnection) startCall(method, path string, headers ...string) error {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for pair := range slices.Chunk(append([]string{":method", method, ":scheme", "https", ":authority", "localhost", ":path", path}, headers...), 2) {
		_ = encoder.WriteField(hpack.HeaderField{Name: strings.ToLower(pair[0]), Value: pair[1], Sensitive: true})
	}
	c.streamID = (c.streamID + 1) | 1
	return c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: c.streamID, BlockFragment: block.Bytes(), EndHeaders: true})
}

// waitForFrame returns nil if the node closes the connection first.
func (c *rawConnection) waitForFrame(t *testing.T, frameType http2.FrameType) http2.Frame {
	t.Helper()
	for {
		frame, err := c.framer.ReadFrame()
		if failure, _ := err.(net.Error); failure != nil && failure.Timeout() { //nolint:errorlint // The framer does not wrap it.
			t.Fatalf("no frame of type %v and no end of the connection: %v", frameType, err)
		} else if err != nil {
			return nil
		} else if frame.Header().Type == frameType {
			return frame
		}
	}
}

func TestCallsWithoutTokenAreBounded(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		cluster := startClusterWithCredentials(t, t.TempDir())
		west, token := cluster.west, cluster.readAuthorization(t, "write.token")
		for _, request := range [][2]string{{"POST", healthCheckPath}, {"POST", "/sheaf.v1.SheafService/Write"}, {"GET", "/readyz"}, {"GET", "/main.js"}} {
			connection := west.dialRawConnection(t)
			go func() {
				for range 2 * maxUnadmittedCallCount / anonymousCallDivisor {
					_ = connection.startCall(request[0], request[1], "Content-Type", "application/proto") // The node closes the connection.
				}
			}()
			if frame := connection.waitForFrame(t, http2.FrameRSTStream); frame != nil {
				t.Errorf("%v: got %v, expected the end of the connection", request, frame)
			}
			west.waitUntilReady(t)
			if result := west.callJSON(t, "Write", formatRequest(validWrite), token...); result.status != http.StatusOK {
				t.Errorf("%v: a write with a token gave %+v, expected status 200", request, result)
			}
		}
		west.sendHTTP(t, healthCheckPath, "{}"+strings.Repeat(" ", maxHealthRequestBytes)).checkError(t, connect.CodeInvalidArgument, "health check")
	})
}

func TestCallsWithoutTokenDoNotCloseASharedConnection(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		cluster := startClusterWithCredentials(t, t.TempDir())
		connection, token := cluster.west.dialRawConnection(t), cluster.readAuthorization(t, "read.token")
		requireNoError(t, connection.startCall("GET", "/readyz", token...))
		connection.waitForFrame(t, http2.FrameHeaders)
		for range maxSharedAnonymousCount {
			requireNoError(t, connection.startCall("POST", healthCheckPath, "Content-Type", "application/proto"))
		}
		if connection.waitForFrame(t, http2.FrameRSTStream) == nil {
			t.Fatal("the connection has ended, expected the reset of one call")
		}
		requireNoError(t, connection.startCall("GET", "/readyz", token...))
		if connection.waitForFrame(t, http2.FrameHeaders) == nil {
			t.Error("the connection has ended, expected the response to a call with a token")
		}
	})
}
