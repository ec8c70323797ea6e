package history

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

const (
	// batchBytes is the size at which frames are handed to a decoding goroutine.
	batchBytes = 256 << 10
	// maxPendingBatches bounds the reader's memory and parallelism. Checking is serial and costs more than
	// decoding, so more would not help.
	maxPendingBatches = 4
)

// File is a history on disk.
type File struct {
	Header Header
	path   string
}

// Open reads the header of the history at path.
func Open(path string) (*File, error) {
	file := &File{path: path}
	err := file.readStream(func(header []byte, _ *bufio.Reader) error {
		if err := json.Unmarshal(header, &file.Header); err != nil {
			return fmt.Errorf("decode the header: %w", err)
		}
		if file.Header.Topology == nil {
			return errors.New("the header has no topology")
		}
		return nil
	})
	return file, err
}

type batch struct {
	records []*Record
	err     error
}

// Scan calls visit for each record of the given kinds, or of every kind if none is given, in order.
func (f *File) Scan(visit func(*Record), kinds ...Kind) error {
	return f.readStream(func(_ []byte, input *bufio.Reader) error {
		pending := make(chan chan batch, maxPendingBatches)
		var readErr, decodeErr error
		go func() {
			defer close(pending)
			for readErr == nil {
				var frames [][]byte
				frames, readErr = readBatch(input, kinds)
				result := make(chan batch, 1)
				pending <- result
				go func() { result <- decodeBatch(frames) }()
			}
		}()
		for result := range pending {
			decoded := <-result
			if decodeErr == nil {
				decodeErr = decoded.err
				for _, record := range decoded.records {
					visit(record)
				}
			}
		}
		if errors.Is(readErr, io.EOF) {
			return decodeErr
		}
		return readErr
	})
}

func (f *File) readStream(read func(header []byte, frames *bufio.Reader) error) error {
	file, err := os.Open(f.path)
	if err != nil {
		return fmt.Errorf("open the history: %w", err)
	}
	defer file.Close()
	decompressor, err := zstd.NewReader(file)
	if err != nil {
		return fmt.Errorf("history %s: %w", f.path, err)
	}
	defer decompressor.Close()
	input := bufio.NewReaderSize(decompressor, bufferSize)
	prefix := make([]byte, len(magic))
	if _, err := io.ReadFull(input, prefix); err != nil || string(prefix) != magic {
		return fmt.Errorf("%s is not a history written by this version of 'sheaf verify'", f.path)
	}
	header, err := readFrame(input)
	if err == nil {
		err = read(header, input)
	}
	if err != nil {
		return fmt.Errorf("history %s: %w", f.path, err)
	}
	return nil
}

func readFrame(input *bufio.Reader) ([]byte, error) {
	var length [lengthSize]byte
	if _, err := io.ReadFull(input, length[:]); err != nil {
		return nil, err
	}
	size := binary.LittleEndian.Uint32(length[:])
	if size < frameHeaderSize || size > maxFrameSize {
		return nil, fmt.Errorf("frame size is %d, expected %d to %d", size, frameHeaderSize, maxFrameSize)
	}
	frame := make([]byte, size)
	if _, err := io.ReadFull(input, frame); err != nil {
		return nil, fmt.Errorf("read a frame of %d bytes: %w", size, io.ErrUnexpectedEOF)
	}
	return frame, nil
}

func readBatch(input *bufio.Reader, kinds []Kind) ([][]byte, error) {
	var frames [][]byte
	for size := 0; size < batchBytes; {
		frame, err := readFrame(input)
		if err != nil {
			return frames, err
		}
		if len(kinds) == 0 || slices.Contains(kinds, Kind(frame[0])) {
			frames = append(frames, frame)
			size += len(frame)
		}
	}
	return frames, nil
}

func decodeBatch(frames [][]byte) batch {
	records := make([]*Record, 0, len(frames))
	for _, frame := range frames {
		record, err := decodeFrame(frame)
		if err != nil {
			return batch{records, fmt.Errorf("decode a record: %w", err)}
		}
		records = append(records, record)
	}
	return batch{records: records}
}

func decodeFrame(frame []byte) (*Record, error) {
	var h frameHeader
	if _, err := binary.Decode(frame, binary.LittleEndian, &h); err != nil {
		return nil, err
	}
	record := &Record{Kind: h.Kind, Start: h.Start, End: h.End, Stream: h.Stream, WrittenAfter: h.WrittenAfter, Epoch: h.Epoch, NeverForward: h.NeverForward}
	var parts [5][]byte
	rest := frame[frameHeaderSize:]
	for index := range parts {
		part, size := protowire.ConsumeBytes(rest)
		if size < 0 {
			return nil, protowire.ParseError(size)
		}
		parts[index], rest = part, rest[size:]
	}
	record.Node, record.Owner = string(parts[0]), string(parts[1])
	request, response, extra := parts[2], parts[3], parts[4]
	if record.Kind == KindEvent {
		record.Event = &Event{}
		return record, json.Unmarshal(extra, record.Event)
	}
	record.Request, record.Response = newMessages(record.Kind)
	err := errors.Join(proto.Unmarshal(request, record.Request), proto.Unmarshal(response, record.Response))
	if err == nil && len(extra) > 0 {
		err = json.Unmarshal(extra, &record.Failure)
	}
	return record, err
}
