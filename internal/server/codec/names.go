package codec

import (
	"fmt"
	"unicode/utf8"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// The limits of one request. A request past one is refused as invalid_argument, since a retry
// cannot succeed.
const (
	// MaxRequestBytes limits a request as it was sent, and again after decompression.
	MaxRequestBytes = 4 << 20

	maxWriteCount       = 10_000
	maxAfterCount       = 128
	maxKeyCount         = 10_000
	maxKeyBytes         = 256
	maxProducerBytes    = 256
	maxTextBytes        = 64 << 10
	maxIntegerMagnitude = 1 << 53
	// maxObservedAtMs refuses a time in microseconds, which would outrank every later write of its key.
	maxObservedAtMs = 253_402_300_799_999
)

// ErrRequestTooLarge refuses a request of more than MaxRequestBytes.
var ErrRequestTooLarge = newInvalidArgument("the request size exceeds the limit of 4 MiB (%d bytes)", MaxRequestBytes)

func newRefusal(code node.Code, format string, arguments ...any) error {
	return &node.Error{Code: code, IsRefused: true, Message: fmt.Sprintf(format, arguments...)}
}

func newInvalidArgument(format string, arguments ...any) error {
	return newRefusal(node.CodeInvalidArgument, format, arguments...)
}

// name is a name from a request. A lookup by []byte does not allocate. Messages print a name with
// %.80q, which keeps hostile input short and on one line.
type name interface{ string | []byte }

// ResolveRoute returns the placement of a tile, whether or not this node hosts it.
func ResolveRoute[Name name](local *topology.Local, tileName Name) (*topology.Route, error) {
	if route := local.GetRouteByName(string(tileName)); route != nil {
		return route, nil
	}
	return nil, newRefusal(node.CodeNotFound, "unknown tile %.80q", string(tileName))
}

// resolveTile returns a *NotOwnerError for a tile that this node does not host.
func resolveTile[Name name](local *topology.Local, tileName Name) (*topology.LocalTile, error) {
	if tile := local.TilesByName[string(tileName)]; tile != nil {
		return tile, nil
	}
	route, err := ResolveRoute(local, tileName)
	if err != nil {
		return nil, err
	}
	if local.IsPlaced(route.ID) {
		return nil, &NotOwnerError{Route: route, Detail: compilingDetail}
	}
	return nil, &NotOwnerError{Route: route, Detail: "the called node holds no replica of the tile, and knows no owner"}
}

const compilingDetail = "the called node is still compiling the tile's definition"

// IsOutdated reports whether the cluster state prescribes another definition than tile.
func IsOutdated(tile *topology.LocalTile, route *topology.Route) bool {
	return route.Definition != 0 && route.Definition != tile.Definition
}

// refuseUnknownName returns a *NotOwnerError, which causes a retry, if the tile's next definition may have the name.
func refuseUnknownName(local *topology.Local, tile *topology.LocalTile, kind, unknownName string) error {
	if route := local.GetRoute(tile.ID); IsOutdated(tile, route) {
		return &NotOwnerError{Route: route, Detail: compilingDetail}
	}
	return newRefusal(node.CodeNotFound, "tile %q has no %s %.80q", tile.Name, kind, unknownName)
}

func resolveStrip[Name name](local *topology.Local, tile *topology.LocalTile, stripName Name) (*topology.LocalStrip, error) {
	if strip := tile.StripsByName[string(stripName)]; strip != nil {
		return strip, nil
	}
	return nil, refuseUnknownName(local, tile, "strip", string(stripName))
}

func resolveOverlap(local *topology.Local, tile *topology.LocalTile, overlapName string) (*topology.LocalOverlap, error) {
	if overlap := tile.OverlapsByName[overlapName]; overlap != nil {
		return overlap, nil
	}
	return nil, refuseUnknownName(local, tile, "overlap", overlapName)
}

func resolveKey[Name name](local *topology.Local, tile *topology.LocalTile, stripName, fieldName, keyName Name) (node.Key, error) {
	strip, err := resolveStrip(local, tile, stripName)
	if err != nil {
		return node.Key{}, err
	}
	field := local.FieldsByName[string(fieldName)]
	switch {
	case field == nil:
		return node.Key{}, newRefusal(node.CodeNotFound, "unknown field %.80q", string(fieldName))
	case len(keyName) == 0:
		return node.Key{}, newInvalidArgument("key is empty")
	case len(keyName) > maxKeyBytes:
		return node.Key{}, newInvalidArgument("key has %d bytes; the limit is %d bytes", len(keyName), maxKeyBytes)
	}
	key := node.Key{Strip: strip, Field: field, Name: string(keyName)}
	if !utf8.ValidString(key.Name) {
		return node.Key{}, newInvalidArgument("key %.80q is not valid UTF-8", key.Name)
	}
	return key, nil
}

// resolveDistinct resolves each element of the named list, and drops repetitions.
func resolveDistinct[Element any, Resolved comparable](list string, elements []Element, resolve func(Element) (Resolved, error)) ([]Resolved, error) {
	var distinct []Resolved
	isListed := make(map[Resolved]bool)
	for index, element := range elements {
		resolved, err := resolve(element)
		if err != nil {
			return nil, fmt.Errorf("%s[%d]: %w", list, index, err)
		}
		if !isListed[resolved] {
			isListed[resolved] = true
			distinct = append(distinct, resolved)
		}
	}
	return distinct, nil
}
