package server

// A write's deadline counts from its arrival at the socket, which package arrival bounds. A stalled process also closes its receive
// windows, so that requests wait in their client's kernel. Whatever it reads within two ticks after a stall therefore counts from the
// stall's beginning (journal/bugs/retries/k247-late-write.md).

import (
	"context"
	"net"
	"net/http"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
	"github.com/sarnhold-transit/sheafstore/internal/server/arrival"
	"github.com/sarnhold-transit/sheafstore/internal/server/socket"
)

const (
	tickInterval = 100 * time.Millisecond
	// drainTickCount is the number of ticks within which a running process reads what has waited in its sockets.
	drainTickCount = 3
	// minStallDuration is well above the time of those ticks.
	minStallDuration = 500 * time.Millisecond
	// keptTickCount reaches back beyond a large request's wait for its decoding.
	keptTickCount = 16
)

var (
	errStalled = &node.Error{Code: node.CodeUnavailable, IsRefused: true,
		Message: "the node was paused, starved or behind with this connection, so the write may have waited beyond its deadline; retry"}
	errCallerGone = &node.Error{Code: node.CodeUnavailable, IsRefused: true,
		Message: "the caller has canceled the write or closed its side of the connection before it could start"}
)

// stallDetector holds the node times of the latest ticks. The zero value reports no stall.
type stallDetector struct {
	// ticks is in rising order and immutable. It is nil unless run is running.
	ticks atomic.Pointer[[]time.Duration]

	// mutex guards listenerCount, and stop, which ends run and waits for it.
	mutex         sync.Mutex
	listenerCount int
	stop          func()
}

// superviseConnections bounds the time for which a request on a connection of listener can wait unnoticed, until end is called.
func (s *Server) superviseConnections(listener net.Listener) (end func()) {
	// A handshake whose last packet is lost ends after 3 s, like a silent connection. A retransmitted request could otherwise complete it.
	socket.SetTCPOption(listener, unix.TCP_SYNCNT, 1)
	d, pool := &s.stalls, s.limits.connectionPool
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.listenerCount++; d.listenerCount == 1 {
		pool.SetSilenceTimeout(s.getWriteTimeout() + time.Second)
		d.recordTick(s.backend.Now())
		ctx, cancel := context.WithCancel(context.Background())
		var tasks sync.WaitGroup
		tasks.Go(func() { d.run(ctx, s.backend.Now, s.yield) })
		tasks.Go(func() { pool.CloseSilentConnections(ctx) })
		tasks.Go(func() { pool.SampleSockets(ctx) })
		d.stop = func() {
			cancel()
			tasks.Wait()
		}
	}
	return func() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if d.listenerCount--; d.listenerCount == 0 {
			d.stop()
		}
	}
}

// run takes Config.Yield. The requests that a stall has left must pass it, so the next ticks queue behind them.
func (d *stallDetector) run(ctx context.Context, getNow func() time.Duration, yield func()) {
	defer d.ticks.Store(nil)
	for yieldCount, lastTick := 0, getNow(); wait.Sleep(ctx, tickInterval) == nil; d.recordTick(lastTick) {
		if getNow()-lastTick >= minStallDuration {
			yieldCount = drainTickCount
		}
		if yieldCount > 0 {
			yieldCount--
			yield()
		}
		lastTick = getNow()
	}
}

func (d *stallDetector) recordTick(now time.Duration) {
	ticks := make([]time.Duration, 0, keptTickCount)
	if earlier := d.ticks.Load(); earlier != nil {
		ticks = append(ticks, (*earlier)[max(len(*earlier)-keptTickCount+1, 0):]...)
	}
	d.ticks.Store(new(append(ticks, now)))
}

// estimateArrival returns the earliest node time at which a request may have arrived that the process has read at readTime.
func (d *stallDetector) estimateArrival(readTime time.Duration) time.Duration {
	ticks := d.ticks.Load()
	if ticks == nil {
		return readTime
	}
	count, _ := slices.BinarySearch(*ticks, readTime)
	if drained := (*ticks)[max(count-drainTickCount, 0)]; readTime-drained >= minStallDuration {
		return drained
	}
	return readTime
}

// meterArrival returns the Meter that dates the body of request, which it may replace.
func meterArrival(request *http.Request) *arrival.Meter {
	plaintext := getConnection(request.Context()).plaintext
	if request.ProtoMajor == 1 {
		return &plaintext.Arrivals
	}
	reader := &arrival.Reader{ReadCloser: request.Body, Log: plaintext.GetStreamLog(getStreamID(request))}
	request.Body = reader
	return &reader.Meter
}

// getStreamID takes a request whose body is still that of net/http, and returns 0 for HTTP/1.
func getStreamID(request *http.Request) uint32 {
	if request.ProtoMajor == 1 {
		return 0
	}
	// net/http exports no stream ID. TestWriteBehindAFullPipelineDoesNotStartLate fails if a release of Go moves it.
	return uint32(reflect.ValueOf(request.Body).Elem().FieldByName("stream").Elem().FieldByName("id").Uint())
}

// endRequestIfIdle is the server's http.Server.ConnState.
func endRequestIfIdle(connection net.Conn, state http.ConnState) {
	if served, isServed := connection.(*servedConnection); isServed && state == http.StateIdle {
		served.Arrivals.EndMessage()
	}
}

// isCallerGone reports that nobody waits for the unary call of ctx. Its caller may already have written the same keys again.
func isCallerGone(ctx context.Context) bool {
	connection := getConnection(ctx)
	return ctx.Err() != nil || connection != nil && connection.quota.IsClosedByPeer()
}
