package workload

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
)

// The mix of writes.
const (
	multiWriteShare     = 0.2
	maxWritesPerRequest = 5
	deleteShare         = 0.08
	// tieShare of the single writes use one constant, so that min and max must break ties.
	tieShare = 0.05
	// largeTextShare of the texts are padded to up to maxTextBytes, the limit of the API.
	largeTextShare = 0.005
	maxTextBytes   = 64 << 10
	maxKeyBytes    = 256
)

// extendKeys returns the keys of a strip in the generation after w's. A new strip gets KeysPerStrip keys, of which
// consecutive ones use different fields, from firstField on. An existing one gains a key for each new field.
func (w *Workload) extendKeys(next *model.Model, strip *model.Strip, firstField int) []*sheafv1.CellKey {
	keys, fields := slices.Clone(w.keys[strip.Name]), next.File.Fields
	createKey := func(field model.Field, number int) *sheafv1.CellKey {
		return &sheafv1.CellKey{Strip: strip.Name, Field: field.Name, Key: fmt.Sprintf("%s%d", w.header.KeyPrefix, number)}
	}
	if len(keys) == 0 {
		for index := range w.options.KeysPerStrip {
			keys = append(keys, createKey(fields[(index+firstField)%len(fields)], index/len(fields)))
		}
		return keys
	}
	for _, field := range fields {
		if w.model.Fields[field.Name] == nil {
			keys = slices.Insert(keys, 1, createKey(field, 0))
		}
	}
	return keys
}

// chooseKey prefers low indexes, so that some keys are raced for and others stay unchanged long enough to be missed.
func (w *Workload) chooseKey(random *rand.Rand, target *target) *sheafv1.CellKey {
	keys := w.keys[Choose(random, target.strips).Name]
	return proto.CloneOf(keys[int(math.Pow(random.Float64(), 3)*float64(len(keys)))])
}

// createWrites returns valid writes to distinct keys of target.
func (w *Workload) createWrites(random *rand.Rand, target *target) []*sheafv1.Write {
	count := 1
	if random.Float64() < multiWriteShare {
		count = 2 + random.IntN(maxWritesPerRequest-1)
	}
	var writes []*sheafv1.Write
	for range count {
		key := w.chooseKey(random, target)
		if slices.ContainsFunc(writes, func(other *sheafv1.Write) bool {
			return other.GetStrip() == key.GetStrip() && other.GetField() == key.GetField() && other.GetKey() == key.GetKey()
		}) {
			continue
		}
		write := &sheafv1.Write{Strip: key.GetStrip(), Field: key.GetField(), Key: key.GetKey(), Delete: random.Float64() < deleteShare}
		if !write.GetDelete() {
			write.Value = w.createValue(random, w.model.Fields[key.GetField()], count == 1 && random.Float64() < tieShare)
			if text, isText := write.GetValue().GetKind().(*sheafv1.Value_Text); isText && random.Float64() < largeTextShare {
				text.Text += strings.Repeat("x", min(random.IntN(maxTextBytes*9/8), maxTextBytes-len(text.Text)))
			}
		}
		writes = append(writes, write)
	}
	return writes
}

// createValue returns a value that identifies its write, in random order for min and max, or else a constant.
func (w *Workload) createValue(random *rand.Rand, field *model.Field, constant bool) *sheafv1.Value {
	const serialBits, magnitude = 28, 1 << 16
	serial := int64(w.valueCount.Add(1) % (1 << serialBits))
	integer := (random.Int64N(2*magnitude)-magnitude)<<serialBits + serial
	if constant {
		serial, integer = 0, 0
	}
	switch field.Type {
	case model.TypeInteger:
		if field.Modulus != 0 {
			integer = serial % field.Modulus
		}
		return &sheafv1.Value{Kind: &sheafv1.Value_Integer{Integer: integer}}
	case model.TypeNumber:
		return &sheafv1.Value{Kind: &sheafv1.Value_Number{Number: float64(integer) / (1 << serialBits)}}
	default:
		return &sheafv1.Value{Kind: &sheafv1.Value_Text{Text: fmt.Sprintf("Gleis \"ü\" <%d>\n", serial)}}
	}
}

// createInvalidWrite returns a write to target with exactly one defect.
func (w *Workload) createInvalidWrite(random *rand.Rand, target *target) *sheafv1.Write {
	key := w.chooseKey(random, target)
	field := w.model.Fields[key.GetField()]
	write := &sheafv1.Write{Strip: key.GetStrip(), Field: field.Name, Key: key.GetKey() + "-invalid", Value: w.createValue(random, field, false)}
	switch defect := random.IntN(6); {
	case defect == 0:
		write.Strip = w.header.KeyPrefix + "unknown"
	case defect == 1:
		write.Field = w.header.KeyPrefix + "unknown"
	case defect == 2:
		write.Key += strings.Repeat("k", maxKeyBytes+1-len(write.GetKey()))
	case defect == 3 && field.Type == model.TypeText:
		write.Value.Kind = &sheafv1.Value_Integer{Integer: 1}
	case defect == 3:
		write.Value.Kind = &sheafv1.Value_Text{Text: "1"}
	case field.Type == model.TypeText:
		write.Value.Kind = &sheafv1.Value_Text{Text: strings.Repeat("x", maxTextBytes+1)}
	case field.Type == model.TypeNumber:
		write.Value.Kind = &sheafv1.Value_Number{Number: Choose(random, []float64{math.NaN(), math.Inf(1), math.Inf(-1)})}
	case field.Modulus != 0:
		write.Value.Kind = &sheafv1.Value_Integer{Integer: Choose(random, []int64{-1, field.Modulus})}
	default:
		write.Value.Kind = &sheafv1.Value_Integer{Integer: Choose(random, []int64{1<<53 + 1, math.MinInt64})}
	}
	return write
}
