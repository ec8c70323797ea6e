package storage_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/platform/storage"
)

func TestProcessHistoryShowsOnlyAProcessAfterTheLastOfTheDirectory(t *testing.T) {
	const node = 1
	directory, err := os.OpenRoot(t.TempDir())
	requireNoError(t, err)
	defer directory.Close()
	written := storage.ProcessHistory{}
	for nonce := range uint64(260) {
		written.Add(node, nonce, false)
	}
	// A late datagram changes no order.
	written.Add(node, 258, false)
	requireNoError(t, storage.WriteProcessHistory(directory, written.Encode()))
	peer := storage.ReadProcessHistory(filepath.Join(directory.Name(), storage.ProcessHistoryName))
	for lastNonce, expected := range map[uint64]bool{3: false, 4: true, 258: true, 259: false, 260: false} {
		if actual := peer.HasLaterProcess(node, storage.ProcessHistory{node: {5, lastNonce}}); actual != expected {
			t.Errorf("HasLaterProcess after the nonce %d is %t, expected %t", lastNonce, actual, expected)
		}
	}
	if !peer.HasLaterProcess(node, storage.ProcessHistory{node: {2, 3}}) {
		t.Error("HasLaterProcess is false for a directory whose processes the peer has dropped")
	}
	own := storage.ProcessHistory{}
	for nonce := range uint64(1000) {
		own.Add(node, nonce, true)
	}
	if peer.HasLaterProcess(node, own) {
		t.Error("HasLaterProcess is true for a peer that has missed the last 740 processes")
	}
	if peer.HasLaterProcess(node, storage.ProcessHistory{}) {
		t.Error("HasLaterProcess is true for a directory without a history")
	}
}

func TestFullProcessListIsEarlierOnlyIfAWitnessHasItsLastProcessBeforeTheDirectory(t *testing.T) {
	const node, lastNonce, ownNonce = 1, 255, 1000
	peer, own := storage.ProcessHistory{}, storage.ProcessHistory{node: {ownNonce}}
	for nonce := range uint64(lastNonce + 1) {
		peer.Add(node, nonce, false)
	}
	for _, test := range []struct {
		witnessNonces []uint64
		expected      bool
	}{
		{[]uint64{lastNonce, ownNonce}, false},
		{[]uint64{ownNonce, lastNonce}, true},
		{[]uint64{lastNonce - 1, ownNonce}, true},
		{[]uint64{lastNonce, ownNonce + 1}, true},
	} {
		if actual := peer.HasLaterProcess(node, own, peer, own, storage.ProcessHistory{node: test.witnessNonces}); actual != test.expected {
			t.Errorf("HasLaterProcess with a witness of %v is %t, expected %t", test.witnessNonces, actual, test.expected)
		}
	}
}
