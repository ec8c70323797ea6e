package codec

import (
	"slices"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/core/coverage"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Each tile of a district takes a stream between two nodes, whose request lists all tiles and strips.
const (
	maxDistrictTileCount  = 2000
	maxDistrictStripCount = 2000
	// The memory of a coverage.Mark and of a coverage.Bound.
	markBytes, boundBytes = 16, 24
)

const (
	tagEventTile          = 110<<3 | bytesType
	tagEventStrip         = 111<<3 | bytesType
	tagEventSourceOverlap = 112<<3 | bytesType
	tagEventDetail        = 119<<3 | bytesType
)

// ErrDistrictNeedsForwarding refuses a district on a call that reaches only the called node's tiles.
var ErrDistrictNeedsForwarding = newInvalidArgument("tiles and strips need an ordinary call without the header %s", sheafv1.ForwardHeader)

// IsDistrict reports whether message has a field that only a district has.
func IsDistrict(message *sheafv1.WatchRequest) bool {
	return len(message.GetTiles())+len(message.GetStrips())+len(message.GetResumePoints()) > 0
}

// ResolveDistrict validates the request of a district, and returns its tiles without repetitions.
func ResolveDistrict(message *sheafv1.WatchRequest) ([]string, error) {
	switch {
	case (message.Tile == "") == (len(message.Tiles) == 0):
		return nil, newInvalidArgument("expected exactly one of tile and tiles")
	case len(message.Tiles)+len(message.Strips) == 0:
		return nil, newInvalidArgument("resumePoints needs tiles or strips; the watch of one tile has resumeDigests")
	case len(message.Overlaps) > 0:
		return nil, newInvalidArgument("overlaps cannot be combined with tiles or strips")
	case len(message.ResumeDigests) > 0:
		return nil, newInvalidArgument("resumeDigests cannot be combined with tiles or strips; use resumePoints")
	case len(message.Tiles) > maxDistrictTileCount:
		return nil, newInvalidArgument("tiles has %d elements; the limit is %d", len(message.Tiles), maxDistrictTileCount)
	case len(message.Strips) > maxDistrictStripCount:
		return nil, newInvalidArgument("strips has %d elements; the limit is %d", len(message.Strips), maxDistrictStripCount)
	case message.Tile != "":
		return []string{message.Tile}, nil
	default:
		return resolveDistinct("tiles", message.Tiles, func(tile string) (string, error) { return tile, nil })
	}
}

// HashWatch returns a number that is equal for the watches of the same cells, and never 0.
func HashWatch(message *sheafv1.WatchRequest, part *sheafv1.DistrictPart) uint64 {
	hash := xxh3.HashString(message.GetTile())
	for _, name := range slices.Concat(message.GetOverlaps(), part.GetStrips()) {
		hash += xxh3.HashString(name)
	}
	return hash | 1
}

// DistrictEvent is what a WatchEvent of a district has besides.
type DistrictEvent struct {
	// Coordinates, unless nil, replaces the strip of each cell, and leaves out its overlap value.
	Coordinates *topology.LocalStrip
	// Manifest is set in the first event of a sheaf.v1.DistrictPart.
	Manifest *sheafv1.DistrictDetail
	// Tile is set once the event is for the client. Strip, unless "", then takes the place of the overlap.
	Tile, Strip string
}

// NewDistrictEvent returns nil if event needs none. coordinates is that of its watch's manifest.
func NewDistrictEvent(event *node.WatchEvent, coordinates *topology.LocalStrip) *DistrictEvent {
	if event.Overlap.IsPrivate() {
		coordinates = event.Overlap.Strips[0]
	}
	if coordinates == nil {
		return nil
	}
	return &DistrictEvent{Coordinates: coordinates}
}

// EstimateCoverageSize approximates the memory of reports.
func EstimateCoverageSize(reports []coverage.Report) (size int) {
	for _, report := range reports {
		size += cellOverheadBytes + markBytes*len(report.Marks) + boundBytes*len(report.Bounds)
	}
	return size
}

// ResolveWatchPart is ResolveWatch if part is nil. Otherwise it also returns the first event.
func ResolveWatchPart(
	local *topology.Local, message *sheafv1.WatchRequest, part *sheafv1.DistrictPart,
) (_ *node.WatchRequest, manifest *WatchEvent, _ error) {
	request, err := ResolveWatch(local, message)
	if err != nil || part == nil {
		return request, nil, err
	}
	tile := request.Tile
	district := &DistrictEvent{Manifest: &sheafv1.DistrictDetail{Tile: tile.Name}}
	if part.SourceStrip == "" {
		selectPart(request, part, district.Manifest)
	} else if district.Coordinates, err = selectSource(local, request, part); err != nil {
		return nil, nil, err
	} else {
		district.Manifest.Tile = district.Coordinates.Tile.Name
	}
	for _, overlap := range request.Overlaps {
		district.Manifest.Overlaps = append(district.Manifest.Overlaps, overlap.Name)
	}
	request.ResumeDigests = nil
	request, err = completeWatch(request, message)
	manifest = &WatchEvent{District: district}
	manifest.Overlap, manifest.Status = new(topology.LocalOverlap), node.StatusUnsettled
	return request, manifest, err
}

func selectPart(request *node.WatchRequest, part *sheafv1.DistrictPart, manifest *sheafv1.DistrictDetail) {
	isInDistrict := func(tile cell.TileID) bool { return slices.Contains(part.TileIds, uint64(tile)) }
	isSelected := map[*topology.LocalStrip]bool{}
	for _, name := range part.Strips {
		if strip := request.Tile.StripsByName[name]; strip != nil {
			isSelected[strip], manifest.Strips = true, append(manifest.Strips, name)
		}
	}
	request.Overlaps, request.Selections = request.Tile.SelectDistrictPart(isInDistrict,
		func(strip *topology.LocalStrip) bool { return len(part.Strips) == 0 || isSelected[strip] })
}

// selectSource returns the coordinates of the strip's first tile in the district.
func selectSource(local *topology.Local, request *node.WatchRequest, part *sheafv1.DistrictPart) (*topology.LocalStrip, error) {
	strip := request.Tile.StripsByName[part.SourceStrip]
	if len(request.Overlaps) != 1 || !slices.Contains(request.Overlaps[0].Strips, strip) || !strip.IsWide() {
		return nil, refuseUnknownName(local, request.Tile, "overlap with the wide strip", part.SourceStrip)
	}
	coordinates := strip
	for _, id := range part.TileIds {
		if index, isMember := strip.MemberIndexes[cell.TileID(id)]; isMember {
			coordinates = strip.ViewFrom(index)
			break
		}
	}
	request.Selections = []topology.Selection{{Delivered: []*topology.LocalStrip{strip}, IsSource: true, CoordinateTile: coordinates.Tile.ID}}
	return coordinates, nil
}

// Withhold turns an agreed event into an unsettled one, because the watcher lacks cells of its version.
func (e *WatchEvent) Withhold() { e.downgrade(agreement.ReasonBacklog) }

// appendSubject appends the fields that say what the event is about.
func (e *WatchEvent) appendSubject(buffer []byte) []byte {
	district, name := e.District, e.Overlap.Name
	switch {
	case district == nil || district.Tile == "":
		return e.appendDetail(appendString(buffer, tagEventOverlap, name))
	case district.Strip == "" && name != "":
		buffer = appendString(buffer, tagEventOverlap, name)
	case district.Strip != "":
		buffer = appendString(buffer, tagEventStrip, district.Strip)
		if name != topology.PrivatePrefix+district.Strip {
			buffer = appendString(buffer, tagEventSourceOverlap, name)
		}
	}
	return appendString(buffer, tagEventTile, district.Tile)
}

func (e *WatchEvent) appendCell(buffer []byte, content *node.Cell) []byte {
	overlap := e.Overlap
	if e.District != nil && e.District.Coordinates != nil {
		moved := *content
		moved.Strip, overlap = e.District.Coordinates, nil
		content = &moved
	}
	buffer, _ = appendCell(buffer, tagEventCells, content, overlap, maxCellTextBytes)
	return buffer
}

func (e *WatchEvent) appendDetail(buffer []byte) []byte {
	var detail *sheafv1.DistrictDetail
	if e.District != nil {
		detail = e.District.Manifest
	}
	if len(e.Coverage) > 0 {
		detail = new(sheafv1.DistrictDetail)
	}
	if detail == nil {
		return buffer
	}
	for _, report := range e.Coverage {
		message := &sheafv1.CoverageReport{Strip: report.Strip, Digest: report.Digest, IsFirst: report.IsFirst}
		message.Definition, message.FieldVersion, message.ExpiryDigest = report.Definition, report.FieldVersion, report.ExpiryDigest
		for _, mark := range report.Marks {
			message.Marks = append(message.Marks, uint64(mark.Origin), mark.Sequence)
		}
		message.HasBounds = report.HasBounds
		for _, bound := range report.Bounds {
			message.Bounds = append(message.Bounds, uint64(bound.Origin), uint64(bound.Field), bound.Timestamp)
		}
		detail.Coverage = append(detail.Coverage, message)
	}
	buffer, start := beginMessage(buffer, tagEventDetail)
	buffer, _ = proto.MarshalOptions{}.MarshalAppend(buffer, detail) // Its names are from a valid topology.
	return endMessage(buffer, start)
}

func (e *WatchEvent) decodeDetail(data []byte) error {
	detail := new(sheafv1.DistrictDetail)
	if err := proto.Unmarshal(data, detail); err != nil {
		return newInvalidArgument("DistrictDetail is not valid protobuf: %v", err)
	}
	if detail.Tile != "" {
		e.District = &DistrictEvent{Manifest: detail}
	}
	for _, message := range detail.Coverage {
		report := coverage.Report{Strip: message.Strip, Digest: message.Digest, IsFirst: message.IsFirst}
		report.Definition, report.FieldVersion, report.ExpiryDigest = message.Definition, message.FieldVersion, message.ExpiryDigest
		for index := 0; index+1 < len(message.Marks); index += 2 {
			report.Marks = append(report.Marks, coverage.Mark{Origin: cell.TileID(message.Marks[index]), Sequence: message.Marks[index+1]})
		}
		report.HasBounds = message.HasBounds
		for index := 0; index+2 < len(message.Bounds); index += 3 {
			series := coverage.Series{Origin: cell.TileID(message.Bounds[index]), Field: uint32(message.Bounds[index+1])}
			report.Bounds = append(report.Bounds, coverage.Bound{Series: series, Timestamp: message.Bounds[index+2]})
		}
		e.Coverage = append(e.Coverage, report)
	}
	return nil
}
