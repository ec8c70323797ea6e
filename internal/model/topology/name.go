package topology

import (
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/zeebo/xxh3"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// MaxNameBytes limits every name. A node's name becomes a file name with a suffix, and file
// systems allow 255 bytes.
const MaxNameBytes = 200

// NewNodeID returns the ID of the node with the given name.
func NewNodeID(name string) NodeID { return hashName[NodeID](name) }

// NewTileID returns the ID of the tile with the given name.
func NewTileID(name string) cell.TileID { return hashName[cell.TileID](name) }

// NewStripID returns the ID of the strip with the given name.
func NewStripID(name string) StripID { return hashName[StripID](name) }

// NewOverlapID returns the ID of the overlap with the given name.
func NewOverlapID(name string) OverlapID { return hashName[OverlapID](name) }

// NewFieldID returns the ID of the field with the given name.
func NewFieldID(name string) FieldID { return hashName[FieldID](name) }

// hashName returns the low bits of the name's XXH3-64 hash, or 1 in place of 0. Logs store the
// result, so this function must never change.
func hashName[ID ~uint32 | ~uint64](name string) ID { return max(ID(xxh3.HashString(name)), 1) }

// checkName refuses names that would be ambiguous in a table, a log line or a command.
func checkName(name string) error {
	switch {
	case name == "":
		return errors.New("is missing or empty")
	case len(name) > MaxNameBytes:
		return fmt.Errorf("has %d bytes, expected at most %d", len(name), MaxNameBytes)
	case !utf8.ValidString(name) || strings.ContainsFunc(name, func(r rune) bool { return !unicode.IsPrint(r) }):
		return fmt.Errorf("%+q contains a character that is not printable", name)
	case strings.TrimSpace(name) != name:
		return fmt.Errorf("%q begins or ends with a space", name)
	}
	return nil
}

// checkLabel allows any UTF-8 value, so a program that prints one must escape it.
func checkLabel(name, value string) error {
	if err := checkName(name); err != nil {
		return fmt.Errorf("label name %w", err)
	}
	if !utf8.ValidString(value) {
		return fmt.Errorf("label %q is not valid UTF-8", name)
	}
	return nil
}

// checkFileName is checkName for the names that become directory names.
func checkFileName(name string) error {
	if err := checkName(name); err != nil {
		return err
	}
	if strings.ContainsAny(name, `/\`) || strings.HasPrefix(name, ".") {
		return fmt.Errorf("%q is used as a file name, so it cannot contain a slash or begin with a dot", name)
	}
	return nil
}

// nameIndex finds the entries of one list by name. It is keyed by ID, so it detects collisions too.
type nameIndex[ID ~uint32 | ~uint64] map[ID]namedIndex

type namedIndex struct {
	name  string
	index int
}

// declare validates the name of subject and adds it to the index.
func (n nameIndex[ID]) declare(problems *problemList, subject entry, check func(string) error) {
	if err := check(subject.name); err != nil {
		problems.add(subject, ".name", "name %v", err)
	}
	id := hashName[ID](subject.name)
	switch first, exists := n[id]; {
	case !exists:
		n[id] = namedIndex{subject.name, subject.index}
	case first.name == subject.name:
		problems.add(subject, ".name", "name is already used by %ss[%d]", subject.kind, first.index)
	default:
		problems.add(subject, ".name", "name has the same ID as %q; rename the newer of the two", first.name)
	}
}

func (n nameIndex[ID]) find(name string) (index int, exists bool) {
	found, exists := n[hashName[ID](name)]
	return found.index, exists && found.name == name
}
