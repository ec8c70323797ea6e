package compatibility

import (
	"bytes"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/s2"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

func expectError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil && expected != "" || err != nil && (expected == "" || !strings.Contains(err.Error(), expected)) {
		t.Errorf("the error is %v, expected %q", err, expected)
	}
}

func makeDatagram(message []byte) wire.Datagram {
	return wire.Datagram{Peer: 1, Payload: codec.AppendBytes(wire.Header{Nonce: 1}.Append(nil), message)}
}

func TestNewMessageIsFoundInsideCompressionAndFragments(t *testing.T) {
	for messageType, expected := range map[byte]string{byte(wire.TypeMigration): "", 34: "message type 34 is new"} {
		message := bytes.Repeat([]byte{messageType}, 2*wire.FragmentSize+1)
		var checker MessageChecker
		expectError(t, checker.CheckDatagram(makeDatagram(message[:1])), expected)
		compressed := append([]byte{byte(wire.TypeCompressed)}, s2.EncodeSnappy(nil, message)...)
		expectError(t, checker.CheckDatagram(makeDatagram(compressed)), expected)
		var err error
		for index, data := range slices.Backward(slices.Collect(slices.Chunk(message, wire.FragmentSize))) {
			expectError(t, err, "")
			fragment := wire.Fragment{TotalSize: uint32(len(message)), Index: uint32(index), Data: data}
			err = checker.CheckDatagram(makeDatagram(fragment.Append(nil)))
		}
		expectError(t, err, expected)
	}
}

func TestNewStoredTypesAndLongListsAreFound(t *testing.T) {
	expectError(t, CheckRecord(&stored.Record{Type: stored.RecordWrite, Producer: "gateway"}), "")
	expectError(t, CheckRecord(&stored.Record{Type: 12}), "record type 12 is new")
	expectError(t, CheckEntry(&stored.Entry{Type: 30}), "entry type 30 is new")
	expectError(t, CheckEntry(&stored.Entry{Type: stored.EntryClusterState, Data: []byte{5}}), "delta type 5 is new")
	header := stored.Header{Branches: make([]stored.Branch, 33)}
	expectError(t, CheckEntry(&stored.Entry{Type: stored.EntryInstall, Header: header}), "Branches has 33 elements")
}

func TestNewFieldIsFoundUnlessItIsZero(t *testing.T) {
	type unreleased struct{ Site string }
	expectError(t, checkFields(reflect.ValueOf(map[int][]*unreleased{1: {nil, {}}})), "")
	expectError(t, checkFields(reflect.ValueOf(map[int][]*unreleased{1: {nil, {"north"}}})), "unreleased.Site is north")
}
