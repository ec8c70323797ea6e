package clusterstate

import (
	"reflect"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

func TestRemovedTileOfFormat3HasNoPairedHolders(t *testing.T) {
	expected := []RemovedTile{{Name: "depot", Revision: 7, Holders: []topology.NodeID{1, 2}}}
	d := deltaDecoder{Decoder: codec.Decoder{Input: appendNodes([]byte("\x01\x05depot\x07"), expected[0].Holders)}}
	if actual, _ := readRemovals(&d); d.Err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("the tiles are %v with the error %v, expected %v", actual, d.Err, expected)
	}
}
