package clusterstate

import (
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// DecodeAndCompile returns the state of a delta from revision 0, and its whole topology.
func DecodeAndCompile(delta []byte) (*State, *topology.Topology, error) {
	return decodeState(delta, (*Document).Compile)
}

// DecodeOutline is DecodeAndCompile with Document.CompileOutline.
func DecodeOutline(delta []byte) (*State, *topology.Topology, error) {
	return decodeState(delta, (*Document).CompileOutline)
}

func decodeState(delta []byte, compile func(*Document) (*topology.Topology, error)) (*State, *topology.Topology, error) {
	state, err := (*State)(nil).ApplyDelta(delta)
	if err != nil {
		return nil, nil, err
	}
	if state == nil {
		return nil, nil, codec.ErrMalformed
	}
	compiled, err := compile(state.Document)
	return state, compiled, err
}
