package bench

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// integerRange bounds the integers of a field with no modulus: a position in millimetres on a line of
// 100 km. Larger values would only inflate the residuals.
const integerRange = 100_000_000

// deletedFingerprint is neither a permitted integer nor a normalised number.
const deletedFingerprint = 1 << 63

func drawValue(random *rand.Rand, field *topology.Field) *sheafv1.Value {
	switch {
	case field.Type == cell.KindNumber:
		return client.Number(random.Float64())
	case field.Type == cell.KindText:
		return client.Text(strconv.FormatUint(random.Uint64(), 36))
	case field.Modulus != 0:
		return client.Integer(random.Int64N(field.Modulus))
	default:
		return client.Integer(random.Int64N(integerRange))
	}
}

// decodeValue returns cell.Deleted for an absent value.
func decodeValue(value *sheafv1.Value) cell.Value {
	switch kind := value.GetKind().(type) {
	case *sheafv1.Value_Integer:
		return cell.NewInteger(kind.Integer)
	case *sheafv1.Value_Number:
		return cell.NewNumber(kind.Number)
	case *sheafv1.Value_Text:
		return cell.NewText(kind.Text)
	default:
		return cell.Deleted
	}
}

func applyMap(maps topology.FieldMaps, field *topology.Field, value cell.Value) cell.Value {
	if value.Kind != cell.KindInteger {
		return value
	}
	return cell.NewInteger(maps.Get(field).Apply(value.Integer(), field.Modulus))
}

// computeFingerprint returns a number that is equal on all tiles of a strip for one written value. value
// is in the member's coordinates.
func (m *member) computeFingerprint(field *topology.Field, value cell.Value) uint64 {
	switch value.Kind {
	case cell.KindInteger:
		return uint64(applyMap(m.toRoot, field, value).Integer())
	case cell.KindNumber:
		return math.Float64bits(value.Number())
	case cell.KindText:
		return xxh3.HashString(value.Text())
	default:
		return deletedFingerprint
	}
}

// stripView is what decoding the cells of one strip at one tile needs.
type stripView struct {
	firstKey uint32
	member   *member
	// toOverlap is nil for cells that have no overlap value.
	toOverlap topology.FieldMaps
}

// findKey reports false for a cell that the benchmark does not write.
func (p *plan) findKey(view stripView, listed *sheafv1.Cell) (key uint32, exists bool) {
	number, err := strconv.Atoi(strings.TrimPrefix(listed.Key, keyPrefix))
	if err != nil || number < 0 || number >= p.KeysPerStrip || p.keyNames[number] != listed.Key {
		return 0, false
	}
	key = view.firstKey + uint32(number)
	return key, p.getField(key).Name == listed.Field
}

func (p *plan) decodeVersion(encoded *sheafv1.Version) (version, error) {
	origin := p.model.tilesByName[encoded.GetOrigin()]
	if origin == nil || encoded.GetTimestamp() == 0 {
		return version{}, fmt.Errorf("version is (%d, %q), expected a timestamp and a tile", encoded.GetTimestamp(), encoded.GetOrigin())
	}
	return version{encoded.Timestamp, origin.index}, nil
}

// appendSiblings appends the value and the conflicts of listed. It returns an error if the cell
// contradicts itself, the restriction map or the merge rule.
func (p *plan) appendSiblings(siblings []observation, view stripView, key uint32, listed *sheafv1.Cell) ([]observation, error) {
	if listed.Version == nil {
		return siblings, errors.New("the key is reported as purged, although it was not deleted")
	}
	field := p.getField(key)
	var shown cell.Sibling
	for index := -1; index < len(listed.Conflicts); index++ {
		var encoded interface {
			GetVersion() *sheafv1.Version
			GetValue() *sheafv1.Value
			GetOverlapValue() *sheafv1.Value
		} = listed
		if index >= 0 {
			encoded = listed.Conflicts[index]
		}
		decoded, err := p.decodeVersion(encoded.GetVersion())
		if err != nil {
			return siblings, err
		}
		sibling := cell.Sibling{Timestamp: decoded.timestamp, Origin: encoded.GetVersion().Origin, Value: decodeValue(encoded.GetValue())}
		if view.toOverlap != nil && decodeValue(encoded.GetOverlapValue()) != applyMap(view.toOverlap, field, sibling.Value) {
			return siblings, fmt.Errorf("overlap value is {%v}, expected the restriction of {%v}", encoded.GetOverlapValue(), encoded.GetValue())
		}
		if index < 0 {
			shown = sibling
		} else if field.Merge.Compare(shown, sibling) >= 0 {
			return siblings, fmt.Errorf("the cell shows {%v}, but the merge rule prefers its conflict {%v}", listed.Version, encoded.GetVersion())
		}
		siblings = append(siblings, observation{key: key, version: decoded, value: view.member.computeFingerprint(field, sibling.Value)})
	}
	return siblings, nil
}
