package history

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// A history file is one zstd stream that holds:
//
//	magic | header length (4) | header JSON | frame...
//	frame = length (4) | kind (1) | end (8) | start (8) | stream (8) | written after (8) | epoch (8)
//	        | never forward (1) | node | owner | request | response | JSON
//
// Integers are little-endian. The last five parts each begin with their length as a varint. The JSON is the
// Event of an event record, the Failure of a failed attempt, and otherwise empty.
const (
	magic      = "sheaf-history-3\n"
	lengthSize = 4
	// endOffset locates frameHeader.End, and frameHeaderSize is the size of that struct.
	endOffset, frameHeaderSize = 1, 42
	// maxFrameSize bounds what a damaged file can make the reader allocate. It is above the largest response.
	maxFrameSize = 1 << 30
	// bufferSize makes calls into the compressor rare.
	bufferSize = 1 << 20
)

type frameHeader struct {
	Kind         Kind
	End, Start   time.Duration
	Stream       uint64
	WrittenAfter time.Duration
	Epoch        uint64
	NeverForward bool
}

// Writer appends records to a history. It is safe for concurrent use.
type Writer struct {
	origin     time.Time
	mutex      sync.Mutex
	buffer     *bufio.Writer
	compressor *zstd.Encoder
	err        error
}

// NewWriter starts a history and its clock.
func NewWriter(output io.Writer, header *Header) (*Writer, error) {
	encoded, err := json.Marshal(header)
	if err != nil {
		return nil, fmt.Errorf("encode the history header: %w", err)
	}
	compressor, err := zstd.NewWriter(output, zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err != nil {
		return nil, fmt.Errorf("create the history compressor: %w", err)
	}
	w := &Writer{origin: time.Now(), buffer: bufio.NewWriterSize(compressor, bufferSize), compressor: compressor}
	_, err = w.buffer.Write(append(binary.LittleEndian.AppendUint32([]byte(magic), uint32(len(encoded))), encoded...))
	return w, err
}

// Now returns the time on the history's clock.
func (w *Writer) Now() time.Duration {
	return time.Since(w.origin)
}

// Append adds record, with the current time as its End. Close reports any error.
func (w *Writer) Append(record *Record) {
	frame, err := encodeFrame(record)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err == nil {
		// Reading the clock under the mutex keeps the history ordered by End.
		binary.LittleEndian.PutUint64(frame[lengthSize+endOffset:], uint64(w.Now()))
		_, err = w.buffer.Write(frame)
	}
	if w.err == nil {
		w.err = err
	}
}

// AppendEvent adds an event that happened now.
func (w *Writer) AppendEvent(event Event) {
	w.Append(&Record{Kind: KindEvent, Start: w.Now(), Event: &event})
}

// Close flushes the history and returns the first error of any Append.
func (w *Writer) Close() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err := errors.Join(w.err, w.buffer.Flush(), w.compressor.Close()); err != nil {
		return fmt.Errorf("write the history: %w", err)
	}
	return nil
}

func encodeFrame(record *Record) ([]byte, error) {
	request, requestErr := proto.Marshal(record.Request)
	response, responseErr := proto.Marshal(record.Response)
	var extra []byte
	var extraErr error
	if record.Kind == KindEvent {
		extra, extraErr = json.Marshal(record.Event)
	} else if record.Failure != nil {
		extra, extraErr = json.Marshal(record.Failure)
	}
	frame, err := binary.Append(make([]byte, lengthSize), binary.LittleEndian,
		frameHeader{record.Kind, 0, record.Start, record.Stream, record.WrittenAfter, record.Epoch, record.NeverForward})
	for _, part := range [][]byte{[]byte(record.Node), []byte(record.Owner), request, response, extra} {
		frame = protowire.AppendBytes(frame, part)
	}
	binary.LittleEndian.PutUint32(frame, uint32(len(frame)-lengthSize))
	return frame, errors.Join(requestErr, responseErr, extraErr, err)
}
