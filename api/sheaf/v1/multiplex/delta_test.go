package multiplex

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
)

// createField returns a scalar, a cell of the usual size, or a long cell.
func createField(random *rand.Rand) []byte {
	if random.IntN(20) == 0 {
		return protowire.AppendVarint(protowire.AppendTag(nil, 200, protowire.VarintType), random.Uint64N(3))
	}
	content := fmt.Sprintf("%0*d", 60+200*(random.IntN(10)/9), random.Uint64())
	return protowire.AppendString(protowire.AppendTag(nil, 1, protowire.BytesType), content)
}

func createFields(random *rand.Rand, count int) (fields [][]byte) {
	for range count {
		fields = append(fields, createField(random))
	}
	return fields
}

// deltaPair is both ends of the reads with one request.
type deltaPair struct {
	encoder      DeltaEncoder
	index        FieldIndex
	base, buffer []byte
}

// transfer returns the size of the delta.
func (p *deltaPair) transfer(t *testing.T, expected []byte) int {
	t.Helper()
	const prefix = "earlier frames"
	output, sentChecksum := p.encoder.Encode(append([]byte(prefix), expected...), len(prefix), &p.index)
	delta, hasPrefix := bytes.CutPrefix(output, []byte(prefix))
	actual, checksum, err := ApplyDelta(&p.buffer, p.base, delta)
	if err != nil || !hasPrefix || checksum != sentChecksum || !bytes.Equal(actual, expected) {
		t.Fatalf("a message of %d bytes arrived as %d with error %v, expected the same bytes", len(expected), len(actual), err)
	}
	if checksum != 0 {
		p.base = slices.Clone(actual)
	}
	return len(delta)
}

func TestDeltaHoldsOnlyTheChangedFields(t *testing.T) {
	const maxInstructionBytes = 16 // with a scalar that cannot begin a copy
	for seed := range uint64(10) {
		random, pair := rand.New(rand.NewPCG(seed, 0)), new(deltaPair)
		fields := createFields(random, 1000)
		if message := bytes.Join(fields, nil); pair.transfer(t, message) != len(message)+trailerBytes {
			t.Fatalf("seed %d: a delta without a base is not the message and its trailer", seed)
		}
		for range 20 {
			maxBytes := trailerBytes + maxInstructionBytes
			for range random.IntN(5) {
				start, added := random.IntN(len(fields)), createFields(random, random.IntN(2)*random.IntN(60))
				fields = slices.Replace(fields, start, min(start+random.IntN(2)*random.IntN(60), len(fields)), added...)
				maxBytes += len(bytes.Join(added, nil)) + 2*maxInstructionBytes
			}
			if actual := pair.transfer(t, bytes.Join(fields, nil)); actual > maxBytes {
				t.Fatalf("seed %d: a delta has %d bytes, expected at most %d", seed, actual, maxBytes)
			}
		}
	}
}

func TestDeltaOfAnySize(t *testing.T) {
	random, pair := rand.New(rand.NewPCG(1, 0)), new(deltaPair)
	fields := createFields(random, maxBaseBytes/60)
	for _, count := range []int{0, 1, 100, 2, 100, len(fields), 20_000, 10, 0} {
		pair.transfer(t, bytes.Join(fields[:count], nil))
	}
	pair.transfer(t, bytes.Repeat(fields[0], 100))
	pair.transfer(t, bytes.Repeat(fields[0], 200))
}

func TestDeltaFromAnotherBaseFails(t *testing.T) {
	pair, message := new(deltaPair), bytes.Join(createFields(rand.New(rand.NewPCG(1, 0)), 100), nil)
	pair.transfer(t, message)
	delta, _ := pair.encoder.Encode(slices.Clone(message), 0, &pair.index)
	pair.base[len(pair.base)/2]++
	for _, base := range [][]byte{pair.base, message[:len(message)-1], nil} {
		if actual, _, err := ApplyDelta(&pair.buffer, base, delta); err == nil {
			t.Errorf("another base of %d bytes gave a message of %d, expected an error", len(base), len(actual))
		}
	}
}

func FuzzDelta(f *testing.F) {
	f.Add([]byte("\x0a\x08abcdefgh\x10\x01"), []byte("\x10\x01\x0a\x08abcdefgh"))
	f.Add([]byte("\x0a\xff\xff"), []byte("ab\x01\x00\x02\x00\x00\x00\x03\x00\x00\x00\x00\x00\x00\x00\x01"))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		pair := new(deltaPair)
		_, _, _ = ApplyDelta(&pair.buffer, first, second) // It must not panic.
		pair.transfer(t, bytes.Repeat(first, 100))
		pair.transfer(t, bytes.Repeat(second, 100))
	})
}
