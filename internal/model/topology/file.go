// Package topology reads, validates and writes the topology file, and derives from it what one node
// keeps in memory.
//
// A File is the JSON document, unchecked. Compile validates it and returns a Topology, and
// Topology.Localize cuts out one node's Local.
package topology

import "github.com/sarnhold-transit/sheafstore/internal/model/sheaf"

// FormatVersion is the only value of format_version that this build reads.
const FormatVersion = 1

// File is a topology file. The order of its top-level lists has no meaning. In it and in its entries,
// a nil pointer is an absent property, and the jsonschema tags are the descriptions in the schema.
type File struct {
	Schema        string `json:"$schema,omitempty" jsonschema:"Where an editor finds this schema. It has no other effect."`
	FormatVersion int    `json:"format_version"`
	ClusterID     string `json:"cluster_id" jsonschema:"Names the cluster. It is stored with the data and never changes."`
	Generation    uint64 `json:"generation" jsonschema:"Increases with every change of the file."`
	// BaseGeneration and BaseDigest are no part of the topology: Write omits them, and so they are neither stored nor in the digest.
	BaseGeneration uint64        `json:"base_generation,omitzero" jsonschema:"The generation that this file was edited from. 'sheaf topology get' writes it, and 'apply' checks it."`
	BaseDigest     string        `json:"base_digest,omitempty" jsonschema:"Identifies that generation, whose number can recur after a restore. It counts only together with base_generation."`
	Nodes          []NodeSpec    `json:"nodes"`
	Fields         []FieldSpec   `json:"fields"`
	Tiles          []TileSpec    `json:"tiles"`
	Overlaps       []OverlapSpec `json:"overlaps"`
}

// NodeSpec declares one process.
type NodeSpec struct {
	Name          string   `json:"name"`
	Machine       string   `json:"machine" jsonschema:"The failure domain that the node runs in."`
	Site          string   `json:"site,omitempty" jsonschema:"The failure domain of its machine. All nodes have one, or none. One site acts as none, and two are refused."`
	PeerAddress   string   `json:"peer_address" jsonschema:"host:port for traffic between nodes."`
	ClientAddress string   `json:"client_address" jsonschema:"host:port of the client API."`
	Backups       []string `json:"backups,omitempty" jsonschema:"The first backups of its tiles: nodes on other machines, and in other sites. All tiles use the first, and each uses one of the others. Default nearby ones."`
}

// FieldSpec declares a kind of track state.
type FieldSpec struct {
	Name         string   `json:"name"`
	Type         string   `json:"type"`
	Merge        string   `json:"merge,omitempty" jsonschema:"Which of several concurrent writes a cell shows. Default latest."`
	Modulus      *int64   `json:"modulus,omitempty" jsonschema:"Makes an integer field circular, with values from 0 to modulus - 1."`
	ResidualUnit *float64 `json:"residual_unit,omitempty" jsonschema:"The difference that counts 1 in an overlap's residual. Default 1."`
	// The rest need cluster version 6.
	Supersedes string  `json:"supersedes,omitempty" jsonschema:"What a write replaces: all that its tile holds (default), or only its own tile's reading."`
	Tolerance  float64 `json:"tolerance,omitzero" jsonschema:"The spread of the tiles' readings up to which a cell is no conflict. Default 0."`
	TTLMs      *int64  `json:"ttl_ms,omitempty" jsonschema:"The milliseconds after which a value is flagged as expired. Default never."`
	Exclusive  *bool   `json:"exclusive,omitempty" jsonschema:"One tile of each strip commits all writes, so one of several racing claims wins. It cannot be changed."`
}

// TileSpec declares a tile and its owner.
type TileSpec struct {
	Name          string            `json:"name"`
	Node          string            `json:"node" jsonschema:"The tile's first owner."`
	Pinned        bool              `json:"pinned,omitzero" jsonschema:"Keeps the tile on its node whenever that is healthy."`
	Location      []float64         `json:"location,omitempty" jsonschema:"Longitude and latitude."`
	Labels        map[string]string `json:"labels,omitempty" jsonschema:"Free text by label name, such as the station's name. It has no effect on the data."`
	PrivateStrips []string          `json:"private_strips,omitempty" jsonschema:"Strips that no other tile shares."`
}

// OverlapSpec declares an edge between two tiles.
type OverlapSpec struct {
	Name   string      `json:"name"`
	Tiles  []string    `json:"tiles" jsonschema:"The two tiles. The first coordinates agreement."`
	Strips []StripSpec `json:"strips"`
}

// StripSpec lists one strip on an overlap.
type StripSpec struct {
	Name    string               `json:"name"`
	RouteID string               `json:"route_id,omitempty" jsonschema:"The GTFS route of a line strip, for 'sheaf ingest'. One listing of the strip suffices. It needs cluster version 6."`
	Maps    map[string][]MapSpec `json:"maps,omitempty" jsonschema:"By field name, the restriction maps of the two tiles. Default the identity."`
}

// MapSpec is the restriction map overlap_value = Scale*tile_value + Offset.
type MapSpec struct {
	Scale  *int  `json:"scale,omitempty" jsonschema:"Multiplies the tile's value. Default 1."`
	Offset int64 `json:"offset,omitzero" jsonschema:"Is added after the scale. Default 0."`
	Fixed  bool  `json:"fixed,omitzero" jsonschema:"Tells calibration to keep the map."`
}

// NewMapSpec returns the shortest declaration of restriction.
func NewMapSpec(restriction sheaf.Map) MapSpec {
	spec := MapSpec{Offset: restriction.Offset}
	if restriction.Reversed {
		spec.Scale = new(-1)
	}
	return spec
}

// IsReversed reports whether the scale is -1.
func (m MapSpec) IsReversed() bool { return m.Scale != nil && *m.Scale == -1 }

// GetRestriction returns the strip's maps for field in canonical form, so that equal functions have
// equal representations. The strip must be valid.
func (s *StripSpec) GetRestriction(field *Field) sheaf.Restriction {
	var restriction sheaf.Restriction
	for side, spec := range s.Maps[field.Name] {
		restriction[side] = sheaf.Map{
			// Negation modulo 2 is the identity.
			Reversed: spec.IsReversed() && field.Modulus != 2,
			Offset:   sheaf.Reduce(spec.Offset, field.Modulus),
		}
	}
	return restriction
}
