package client

import (
	"bytes"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"golang.org/x/sys/unix"
)

// connectPeekingReader skips the test on a kernel without SO_PEEK_OFF.
func connectPeekingReader(t *testing.T) (sender *net.TCPConn, receiver net.Conn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	receiver, err = delayAcknowledgements(new(net.Dialer).DialContext)(t.Context(), "tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = receiver.Close() })
	if receiver.(delayingConnection).peeker == nil {
		t.Skip("the kernel has no SO_PEEK_OFF for TCP")
	}
	sender, err = listener.AcceptTCP()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = sender.Close() })
	return sender, receiver
}

func transferMessage(t *testing.T, sender, receiver net.Conn, size int) {
	message := make([]byte, size)
	if _, err := sender.Write(message); err != nil {
		t.Fatal(err)
	}
	if _, err := io.ReadFull(receiver, message); err != nil {
		t.Fatal(err)
	}
}

func TestPeekingHalvesTheAcknowledgements(t *testing.T) {
	connectPeekingReader(t)
	const messageCount = 1000
	// Without peeking, every second message is acknowledged. With too much of it, the sender would wait for the timer.
	minCount, maxCount := uint32(messageCount/maxUnacknowledgedCount), uint32(messageCount*2/5)
	if actual := countAcknowledgements(t, delayAcknowledgements(new(net.Dialer).DialContext), messageCount); actual < minCount || actual > maxCount {
		t.Errorf("%d messages caused %d acknowledgements, expected %d to %d", messageCount, actual, minCount, maxCount)
	}
}

func TestPeekingReaderReturnsEachByteOnce(t *testing.T) {
	sender, receiver := connectPeekingReader(t)
	expected := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected) // It never fails.
	drawSize := func() int { return 1 + rand.IntN(1<<rand.IntN(16)) }
	go func() {
		defer sender.Close()
		for rest := expected; len(rest) > 0; time.Sleep(time.Microsecond) {
			size, err := sender.Write(rest[:min(drawSize(), len(rest))])
			if err != nil {
				return
			}
			rest = rest[size:]
		}
	}()
	var actual []byte
	var err error
	for buffer := make([]byte, 1<<16); err == nil; {
		var size int
		size, err = receiver.Read(buffer[:drawSize()])
		actual = append(actual, buffer[:size]...)
	}
	if !errors.Is(err, io.EOF) || !bytes.Equal(actual, expected) {
		t.Errorf("read %d bytes and then %v, expected the %d that were sent and EOF", len(actual), err, len(expected))
	}
}

func TestPeekedBytesHideNoEndOfTheConnection(t *testing.T) {
	for expected, end := range map[error]func(sender *net.TCPConn, receiver net.Conn) error{
		io.EOF:        func(sender *net.TCPConn, _ net.Conn) error { return sender.Close() },
		net.ErrClosed: func(_ *net.TCPConn, receiver net.Conn) error { return receiver.Close() },
		os.ErrDeadlineExceeded: func(_ *net.TCPConn, receiver net.Conn) error {
			return receiver.SetReadDeadline(time.Now())
		},
		unix.ECONNRESET: func(sender *net.TCPConn, _ net.Conn) error {
			return errors.Join(sender.SetLinger(0), sender.Close())
		},
	} {
		sender, receiver := connectPeekingReader(t)
		transferMessage(t, sender, receiver, 100)
		time.AfterFunc(10*time.Millisecond, func() { _ = end(sender, receiver) }) // A failure shows in the read.
		if size, err := receiver.Read(make([]byte, 10)); size != 0 || !errors.Is(err, expected) {
			t.Errorf("read %d bytes with error %v, expected none and %v", size, err, expected)
		}
	}
}

// A node that has lost a segment may have a congestion window below maxUnacknowledgedCount.
func TestPeekingEndsAfterALostSegment(t *testing.T) {
	sender, receiver := connectPeekingReader(t)
	connection := receiver.(delayingConnection)
	transferMessage(t, sender, receiver, 100)
	sendText := func(text string) error {
		_, err := io.WriteString(sender, text)
		return err
	}
	var filterError error
	controlError := connection.socket.Control(func(descriptor uintptr) {
		// The filter drops the segments that are shorter than 100 bytes.
		instructions := []unix.SockFilter{
			{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_LEN}, {Code: unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K, Jt: 1, K: 100},
			{Code: unix.BPF_RET | unix.BPF_K}, {Code: unix.BPF_RET | unix.BPF_K, K: math.MaxUint32},
		}
		program := &unix.SockFprog{Len: uint16(len(instructions)), Filter: &instructions[0]}
		filterError = errors.Join(unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, program),
			sendText("lost"), sendText(strings.Repeat("-", 200)))
		time.Sleep(50 * time.Millisecond)
		filterError = errors.Join(filterError, unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0))
	})
	if err := errors.Join(controlError, filterError, sender.CloseWrite()); err != nil {
		t.Fatal(err)
	}
	actual, err := io.ReadAll(iotest.OneByteReader(receiver))
	if string(actual) != "lost"+strings.Repeat("-", 200) || err != nil || !connection.peeker.hasEnded {
		t.Errorf("read %q with error %v, and hasEnded is %t, expected both messages and the end of the peeking", actual, err, connection.peeker.hasEnded)
	}
}
