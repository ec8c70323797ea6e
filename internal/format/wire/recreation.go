package wire

import (
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// TypeRecreationRequest needs version.IssuedProducerIDs.
const TypeRecreationRequest MessageType = 48

// RecreationRequest asks the controller for an unused range of issue times, with which the sender creates a lost log again.
// The answer is a revision whose placement of Tile has Token.
//
//	| type: 1 | Tile: 8 | Token: 8 | ReuseTime: v |
type RecreationRequest struct {
	Tile  cell.TileID
	Token uint64
	// ReuseTime is the topology.LocalTile.ReuseTime of Tile.
	ReuseTime uint64
}

// Append appends the encoding of m.
func (m *RecreationRequest) Append(buffer []byte) []byte {
	buffer = codec.AppendFixed(codec.AppendFixed(append(buffer, byte(TypeRecreationRequest)), m.Tile), m.Token)
	return codec.AppendVarints(buffer, m.ReuseTime)
}

// Decode reads a message without its type byte.
func (m *RecreationRequest) Decode(body []byte) error {
	d := codec.Decoder{Input: body}
	m.Tile, m.Token, m.ReuseTime = cell.TileID(d.ReadFixed()), d.ReadFixed(), d.ReadVarint()
	return d.Err
}
