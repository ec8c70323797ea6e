package multiplex

import (
	"bytes"
	"slices"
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
		"nested":             AppendCompressed(nil, AppendCompressed(nil, frame)),
		"too large":          AppendCompressed(nil, bytes.Repeat(frame, 10)),
	} {
		if _, err := NewReader(bytes.NewReader(append(input, frame...)), 500).ReadResponse(); err == nil {
			t.Errorf("%s: expected an error", name)
		}
	}
}

func TestOnlyRunsOfWritesAreCompressed(t *testing.T) {
	write := AppendFrame(nil, Frame{Kind: KindWrite, Payload: bytes.Repeat([]byte("cell"), 25)})
	token := AppendFrame(nil, Frame{Kind: KindToken, Payload: []byte("secret")})
	large := AppendFrame(nil, Frame{Kind: KindWrite, Payload: make([]byte, MaxCompressedRequestBytes)})
	frames := slices.Concat(bytes.Repeat(write, 400), token, write, large, bytes.Repeat(write, 20))
	reader := NewReader(bytes.NewReader(AppendRequests(nil, frames)), len(frames))
	var kinds []Kind
	var actual []byte
	for {
		isInBlock := len(reader.pending) > 0
		frame, err := reader.ReadFrame()
		if err != nil {
			break
		}
		if !isInBlock {
			kinds = append(kinds, frame.Kind)
		}
		if frame.Kind != KindCompressed {
			actual = AppendFrame(actual, frame)
		} else if err := reader.Decompress(frame.Payload, MaxCompressedRequestBytes); err != nil {
			t.Fatal(err)
		}
	}
	expectedKinds := []Kind{KindCompressed, KindCompressed, KindToken, KindWrite, KindWrite, KindCompressed}
	if !slices.Equal(kinds, expectedKinds) || !bytes.Equal(actual, frames) {
		t.Errorf("the kinds %v hold %d bytes of frames, expected %v with the original %d bytes", kinds, len(actual), expectedKinds, len(frames))
	}
}
