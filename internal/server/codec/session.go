package codec

import (
	"encoding/binary"
	"encoding/hex"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// A session is the hexadecimal form of a position in a tile's log and of a tag for the tile and its cluster. The
// position comes first and is big-endian, so that the sessions of one tile sort in the order of its log:
//
//	| position: 8 bytes | low bits of the tile's ID XOR the cluster's origin: 4 bytes |
const sessionBytes = 12

// appendSession appends sheaf.v1.WriteResponse.session.
func appendSession(buffer []byte, origin uint64, tile cell.TileID, position uint64) []byte {
	var session [sessionBytes]byte
	binary.BigEndian.PutUint64(session[:], position)
	binary.BigEndian.PutUint32(session[8:], uint32(tile)^uint32(origin))
	return hex.AppendEncode(append(buffer, byte(tagResponseSession), 2*sessionBytes), session[:])
}

// decodeSession returns the position of a session of the tile, or 0 for the empty text.
func decodeSession(origin uint64, route *topology.Route, text string) (uint64, error) {
	if text == "" {
		return 0, nil
	}
	session, err := hex.DecodeString(text)
	// A session that an earlier release has returned has origin 0.
	if err != nil || len(session) != sessionBytes || !slices.Contains([]uint32{uint32(origin), 0}, binary.BigEndian.Uint32(session[8:])^uint32(route.ID)) {
		return 0, newInvalidArgument("session %.80q is not from a write to tile %q of this cluster", text, route.Tile)
	}
	return binary.BigEndian.Uint64(session), nil
}
