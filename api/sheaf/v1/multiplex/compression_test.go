package multiplex

import (
	"bytes"
	"testing"
)

func TestCompressedFramesAreReadInOrder(t *testing.T) {
	payload := bytes.Repeat([]byte("cell"), 1000)
	pair := AppendFrame(AppendFrame(nil, Frame{KindResponse, 0, payload}), Frame{KindResponse, 1, payload})
	compressed := AppendCompressed(nil, pair)
	if len(compressed) >= MinCompressedBytes {
		t.Errorf("%d repetitive bytes became %d, expected one segment", len(pair), len(compressed))
	}
	reader := NewReader(bytes.NewReader(AppendCompressed(AppendFrame(compressed, Frame{KindResponse, 2, payload}), pair)), len(pair))
	for _, callID := range []uint64{0, 1, 2, 0, 1} {
		if frame, err := reader.ReadResponse(); err != nil || frame.CallID != callID || !bytes.Equal(frame.Payload, payload) {
			t.Fatalf("call ID %d, %d bytes and error %v, expected the frame of call %d", frame.CallID, len(frame.Payload), err, callID)
		}
	}
}

func TestMalformedCompressedFramesAreRejected(t *testing.T) {
	frame := AppendFrame(nil, Frame{KindResponse, 1, make([]byte, 100)})
	for name, input := range map[string][]byte{
		"invalid block":      AppendFrame(nil, Frame{Kind: KindCompressed, Payload: []byte{50, 0xff}}),
		"incomplete header":  AppendCompressed(nil, frame[:3]),
		"incomplete payload": AppendCompressed(nil, frame[:50]),
		"too large":          AppendCompressed(nil, bytes.Repeat(frame, 10)),
	} {
		if _, err := NewReader(bytes.NewReader(append(input, frame...)), 500).ReadResponse(); err == nil {
			t.Errorf("%s: expected an error", name)
		}
	}
}
