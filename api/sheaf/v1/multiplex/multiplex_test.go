package multiplex

import (
	"bytes"
	"errors"
	"io"
	"reflect"
	"strings"
	"testing"
	"testing/iotest"
)

func TestEncodingIsStable(t *testing.T) {
	const expected = "\x00\x00\x00\x02\x05\x00\x00\x00\x00\x00\x00\x01\x02ab"
	if actual := AppendFrame(nil, Frame{KindWatch, 0x102, []byte("ab")}); string(actual) != expected {
		t.Errorf("the frame is %q, expected %q", actual, expected)
	}
}

func TestReaderJoinsFragmentsAndRejectsBadFrames(t *testing.T) {
	frames := []Frame{{KindPing, 0, []byte{}}, {KindResponse, 1 << 40, bytes.Repeat([]byte("x"), 5000)}}
	data := AppendFrame(AppendFrame(nil, frames[0]), frames[1])
	reader := NewReader(iotest.OneByteReader(bytes.NewReader(append(data, data[HeaderBytes:100]...))), 5000)
	for _, expected := range frames {
		if actual, err := reader.ReadFrame(); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("frame %d of kind %d with error %v, expected frame %d", actual.CallID, actual.Kind, err, expected.CallID)
		}
	}
	if _, err := reader.ReadFrame(); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("a truncated frame gives %v, expected %v", err, io.ErrUnexpectedEOF)
	}
	if _, err := NewReader(bytes.NewReader(data[HeaderBytes:]), 4999).ReadFrame(); err == nil || !strings.Contains(err.Error(), "at most 4999") {
		t.Errorf("an oversized frame gives %v, expected the limit", err)
	}
}
