package codec

// The node cuts a page by its own sizes, which know neither names nor JSON, and never between keys. A page that is too large
// once encoded is sent in parts. Each part reads the node's page again, and skips the cells of the earlier ones.

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
)

const (
	// maxPageBytes is the size of the cells and overlaps above which a page is cut to about MaxEventBytes. The difference
	// keeps the cut inside the node's page when that is read again.
	maxPageBytes = 4<<20 - 128<<10
	// maxJSONExpansion bounds the size of a cell in JSON, as a multiple of its size in the wire format.
	maxJSONExpansion = 8
)

// TileRead is a ReadTileRequest with its position inside the node's page.
type TileRead struct {
	*node.ReadTileRequest
	// IsJSON is set if the response will reach the client in JSON.
	IsJSON bool
	cursor pageCursor
}

// pageCursor holds what the earlier parts of a page have covered.
type pageCursor struct {
	// KeyCount counts the request's keys. Whole strips follow them, and ListedCount counts the cells of the last, whose ID is StripID.
	// The earlier strips are complete, and may grow.
	KeyCount, ListedCount uint32
	StripID               uint64
	// ListedDigest identifies those cells. The page may have changed since, and their number alone could then skip others.
	ListedDigest uint64
}

// pageToken is what a page token holds, in little-endian base64url. The checksum covers the page and
// the request's selection, so a damaged or misapplied token is refused instead of skipping cells.
// A pageCursor follows unless it is zero.
type pageToken struct {
	Page     node.Page
	Checksum uint64
}

func computePageChecksum(request *node.ReadTileRequest, page node.Page, cursor pageCursor) uint64 {
	digest := xxhash.New()
	fmt.Fprintln(digest, page, request.Tile.ID)
	for _, strip := range request.Strips {
		fmt.Fprintln(digest, strip.ID)
	}
	for _, key := range request.Keys {
		fmt.Fprintf(digest, "%d %d %q\n", key.Strip.ID, key.Field.ID, key.Name)
	}
	if cursor != (pageCursor{}) {
		fmt.Fprintln(digest, cursor)
	}
	return digest.Sum64()
}

func encodePageToken(request *node.ReadTileRequest, page node.Page, cursor pageCursor) string {
	if page == (node.Page{}) && cursor == (pageCursor{}) {
		return ""
	}
	// Append fails only for a type without a fixed size.
	data, _ := binary.Append(nil, binary.LittleEndian, pageToken{page, computePageChecksum(request, page, cursor)})
	if cursor != (pageCursor{}) {
		data, _ = binary.Append(data, binary.LittleEndian, cursor)
	}
	return base64.RawURLEncoding.EncodeToString(data)
}

func (r *TileRead) decodePageToken(text string) error {
	if text == "" {
		return nil
	}
	var token pageToken
	var size int
	data, err := base64.RawURLEncoding.DecodeString(text)
	if err == nil {
		size, err = binary.Decode(data, binary.LittleEndian, &token)
	}
	if err == nil && size < len(data) {
		_, err = binary.Decode(data[size:], binary.LittleEndian, &r.cursor)
	}
	if r.Page = token.Page; err != nil || encodePageToken(r.ReadTileRequest, token.Page, r.cursor) != text {
		return newInvalidArgument("pageToken is not a nextPageToken of a read with the same tile, strips and keys")
	}
	return nil
}

// splitCells separates the cells that answer the request's keys, in their order, from those of whole strips.
func (r *TileRead) splitCells(cells []node.Cell) (keyed, listed []node.Cell) {
	count := 0
	for len(r.Keys) > 0 && count < len(cells) && (cells[count].Register == "" || !slices.Contains(r.Strips, cells[count].Strip)) {
		count++
	}
	return cells[:count], cells[count:]
}

// countCoveredKeys returns the number of the request's keys up to and including that of content, which is not before index start.
func (r *TileRead) countCoveredKeys(start int, content *node.Cell) int {
	return start + 1 + slices.Index(r.Keys[start:], content.Key)
}

func digestKeys(cells []node.Cell) uint64 {
	var digest uint64
	for index := range cells {
		key := &cells[index].Key
		digest += xxhash.Sum64String(key.Name) * (2*xxhash.Sum64String(key.Strip.Name) + 1) * (4*xxhash.Sum64String(key.Field.Name) + 3)
	}
	return digest
}

// findStrip returns the index of the strip's first cell, or -1.
func findStrip(cells []node.Cell, stripID uint64) int {
	return slices.IndexFunc(cells, func(content node.Cell) bool { return uint64(content.Strip.ID) == stripID })
}

// SkipSentCells returns the cells of the node's page that no earlier part has had, or a refusal.
func (r *TileRead) SkipSentCells(cells []node.Cell) ([]node.Cell, error) {
	if r.cursor == (pageCursor{}) {
		return cells, nil
	}
	keyed, listed := r.splitCells(cells)
	listed = listed[max(0, findStrip(listed, r.cursor.StripID)):]
	if count := int(r.cursor.ListedCount); count > len(listed) || digestKeys(listed[:count]) != r.cursor.ListedDigest {
		return nil, newRefusal(node.CodeAborted, "the cells of tile %q have moved since page_token was issued; read again from the first page", r.Tile.Name)
	} else if count > 0 {
		return listed[count:], nil
	}
	skippedCount := 0
	for keyCount := 0; skippedCount < len(keyed); skippedCount++ {
		if keyCount = r.countCoveredKeys(keyCount, &keyed[skippedCount]); keyCount > int(r.cursor.KeyCount) {
			break
		}
	}
	return cells[skippedCount:], nil
}

// computeCursor returns the cursor that follows sent, which is the beginning of the node's page.
func (r *TileRead) computeCursor(sent []node.Cell) pageCursor {
	keyed, listed := r.splitCells(sent)
	if len(listed) > 0 {
		stripID := uint64(listed[len(listed)-1].Strip.ID)
		listed = listed[findStrip(listed, stripID):]
		return pageCursor{ListedCount: uint32(len(listed)), StripID: stripID, ListedDigest: digestKeys(listed)}
	}
	return pageCursor{KeyCount: uint32(r.countCoveredKeys(0, &keyed[len(keyed)-1]))}
}

// measureField returns the size that an encoded field of prototype's type has for the client. scratch is a buffer to reuse.
func measureField(prototype proto.Message, field []byte, isJSON bool, scratch *[]byte) int {
	if !isJSON {
		return len(field)
	}
	*scratch, _ = transcodeJSON((*scratch)[:0], prototype, field) // The conversion of the response reports a failure.
	return len(*scratch)
}

// countFittingCells returns how many of cells the response takes, which is at least one. otherBytes is the size of its other fields.
func (r *TileRead) countFittingCells(cells []node.Cell, otherBytes int) int {
	var encoded, scratch []byte
	fittingCount, size := 1, otherBytes
	for index := range cells {
		encoded, _ = appendCell(encoded[:0], tagReadTileCells, &cells[index], nil, maxCellTextBytes)
		if size += measureField((*sheafv1.ReadTileResponse)(nil), encoded, r.IsJSON, &scratch); size <= MaxEventBytes {
			fittingCount = index + 1
		} else if size > maxPageBytes {
			return fittingCount
		}
	}
	return len(cells)
}
