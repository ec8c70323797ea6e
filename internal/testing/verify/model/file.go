// Package model is the checker's own reading of a topology file. It composes the restriction maps
// without the code that the nodes use, so that a mistake there cannot confirm itself.
package model

// File is the part of the topology file format that the checker needs.
type File struct {
	FormatVersion int           `json:"format_version"`
	ClusterID     string        `json:"cluster_id"`
	Generation    uint64        `json:"generation"`
	Nodes         []Node        `json:"nodes"`
	Fields        []Field       `json:"fields"`
	Tiles         []FileTile    `json:"tiles"`
	Overlaps      []FileOverlap `json:"overlaps"`
	// Dispatch, unless nil, holds further tiles, overlaps and fields, which have a load and rules of their own.
	Dispatch *File `json:"dispatch,omitempty"`
}

// Node is one process.
type Node struct {
	Name          string   `json:"name"`
	Machine       string   `json:"machine"`
	Site          string   `json:"site,omitempty"`
	PeerAddress   string   `json:"peer_address"`
	ClientAddress string   `json:"client_address"`
	Backups       []string `json:"backups,omitempty"`
}

// Field types and merge rules. An empty merge rule means "latest".
const (
	TypeInteger = "integer"
	TypeNumber  = "number"
	TypeText    = "text"
	MergeMin    = "min"
	MergeMax    = "max"
)

// Field is a kind of track state.
type Field struct {
	Name    string `json:"name"`
	Type    string `json:"type"`
	Merge   string `json:"merge,omitempty"`
	Modulus int64  `json:"modulus,omitempty"`
	// The main load writes no field with one of the following properties.
	Supersedes string  `json:"supersedes,omitempty"`
	Tolerance  float64 `json:"tolerance,omitempty"`
	TTLMs      int64   `json:"ttl_ms,omitempty"`
	Exclusive  bool    `json:"exclusive,omitempty"`
}

// FileTile is a tile as the file declares it.
type FileTile struct {
	Name          string   `json:"name"`
	Node          string   `json:"node"`
	PrivateStrips []string `json:"private_strips,omitempty"`
}

// FileOverlap is an overlap as the file declares it.
type FileOverlap struct {
	Name   string      `json:"name"`
	Tiles  [2]string   `json:"tiles"`
	Strips []FileStrip `json:"strips"`
}

// FileStrip is one strip of an overlap, with a restriction map for each field and side.
type FileStrip struct {
	Name string            `json:"name"`
	Maps map[string][2]Map `json:"maps,omitempty"`
}

// Map is the affine function x -> Scale*x + Offset. A Scale of 0 means 1.
type Map struct {
	Scale  int64 `json:"scale,omitempty"`
	Offset int64 `json:"offset,omitempty"`
}

// Apply returns the image of value, reduced by modulus unless modulus is 0.
func (m Map) Apply(value, modulus int64) int64 {
	value = m.sign()*value + m.Offset
	if modulus == 0 {
		return value
	}
	return (value%modulus + modulus) % modulus
}

// Invert returns the inverse function.
func (m Map) Invert() Map {
	return Map{Scale: m.sign(), Offset: -m.sign() * m.Offset}
}

// Then returns the function that applies m and then next.
func (m Map) Then(next Map) Map {
	return Map{Scale: m.sign() * next.sign(), Offset: next.Apply(m.Offset, 0)}
}

func (m Map) sign() int64 {
	if m.Scale < 0 {
		return -1
	}
	return 1
}
