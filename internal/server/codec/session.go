package codec

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// A session is the hexadecimal form of a position in a tile's log and of a tag for the tile's name and its cluster. The
// session of a tile that a later generation has added begins with a prefix. All numbers are big-endian, so the sessions
// of one name sort in the order of their writes:
//
//	| prefix: (0xff: 1 byte, the tile's IdentityRevision: 7 bytes) |
//	| position: 8 bytes | low bits of the name's hash XOR the cluster's origin: 4 bytes |
const (
	sessionBytes, sessionPrefixBytes = 12, 8
	sessionPrefixMarker              = 0xff << 56
)

// appendSession appends sheaf.v1.WriteResponse.session.
func appendSession(buffer []byte, origin uint64, tile *topology.LocalTile, position uint64) []byte {
	session := make([]byte, 0, sessionPrefixBytes+sessionBytes)
	if tile.IdentityRevision != 0 {
		session = binary.BigEndian.AppendUint64(session, sessionPrefixMarker|tile.IdentityRevision)
	}
	session = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(session, position), uint32(topology.NewTileID(tile.Name))^uint32(origin))
	return hex.AppendEncode(append(buffer, byte(tagResponseSession), byte(2*len(session))), session)
}

// IsForeignSession reports whether text is a well-formed session whose tag is not that of the tile in the cluster with origin.
func IsForeignSession(origin uint64, route *topology.Route, text string) bool {
	_, err := decodeSession(origin, route, text)
	_, errWithoutTag := decodeSession(0, route, text)
	return isInvalidArgument(err) && !isInvalidArgument(errWithoutTag)
}

func isInvalidArgument(err error) bool {
	failure, isNodeError := errors.AsType[*node.Error](err)
	return isNodeError && failure.Code == node.CodeInvalidArgument
}

// decodeSession returns the position that a session requires of the tile's log, or 0 for the empty text.
func decodeSession(origin uint64, route *topology.Route, text string) (uint64, error) {
	if text == "" {
		return 0, nil
	}
	var revision uint64
	session, err := hex.DecodeString(text)
	if len(session) == sessionPrefixBytes+sessionBytes && session[0] == sessionPrefixMarker>>56 {
		revision, session = binary.BigEndian.Uint64(session)&^sessionPrefixMarker, session[sessionPrefixBytes:]
	}
	switch {
	// A session that an earlier release has returned has origin 0. So has a node without a cluster state, which
	// cannot check the tag, and serves no read itself.
	case err != nil || len(session) != sessionBytes ||
		origin != 0 && !slices.Contains([]uint32{uint32(origin), 0}, binary.BigEndian.Uint32(session[8:])^uint32(topology.NewTileID(route.Tile))):
		return 0, newInvalidArgument("session %.80q is not from a write to tile %q of this cluster", text, route.Tile)
	case revision < route.IdentityRevision:
		return 0, newInvalidArgument("session %.80q is from a removed tile %q, whose writes the present one may lack; read without it", text, route.Tile)
	case revision > route.IdentityRevision:
		return 0, &node.Error{Code: node.CodeUnavailable, IsRefused: true,
			Message: fmt.Sprintf("session %.80q is from a later tile %q than this node's topology has; retry", text, route.Tile)}
	}
	return binary.BigEndian.Uint64(session), nil
}
