package clusterstate

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
)

const testTag = 200

// registerTestSections adds sections that repeat MaxOwnerEpoch and MinEpoch, and returns the values that they have read.
func registerTestSections(t *testing.T) (readValues *[]uint64) {
	states, placements := slices.Clone(stateSections), slices.Clone(placementSections)
	t.Cleanup(func() { stateSections, placementSections = states, placements })
	appendUnlessZero := func(buffer []byte, value uint64) []byte {
		if value == 0 {
			return buffer
		}
		return codec.AppendVarints(buffer, value)
	}
	readValues = new([]uint64)
	stateSections.register(testTag,
		func(buffer []byte, s *State) []byte { return appendUnlessZero(buffer, s.MaxOwnerEpoch) },
		func(d *codec.Decoder, _ *State) { *readValues = append(*readValues, d.ReadVarint()) })
	placementSections.register(testTag,
		func(buffer []byte, p *Placement) []byte { return appendUnlessZero(buffer, p.MinEpoch) },
		func(d *codec.Decoder, _ *Placement) { *readValues = append(*readValues, d.ReadVarint()) })
	return readValues
}

func TestDeltaCarriesSectionsAndRefusesUnknownOnes(t *testing.T) {
	state := makeHistory(t)[3]
	state.MaxOwnerEpoch, state.Placements.At(1).MinEpoch = 1000, 17
	var delta []byte
	t.Run("registered", func(t *testing.T) {
		readValues := registerTestSections(t)
		delta = state.AppendDelta(nil, 0)
		actual, err := (*State)(nil).ApplyDelta(delta)
		if err != nil || !reflect.DeepEqual(actual, state) || !slices.Equal(*readValues, []uint64{17, 1000}) {
			t.Errorf("the sections have read %v with error %v, expected [17 1000] and an equal state", *readValues, err)
		}
	})
	if _, err := (*State)(nil).ApplyDelta(delta); err == nil {
		t.Error("a delta with an unknown section was accepted")
	}
}

func TestDeltaKeepsFormat5UntilTheFinalization(t *testing.T) {
	before := makeHistory(t)[3]
	before.ClusterVersion = version.Lowest
	after := before.BeginRevision()
	after.ClusterVersion = version.Highest

	delta := before.AppendDelta(nil, 0)
	actual, err := (*State)(nil).ApplyDelta(delta)
	if delta[0] != format5DeltaType || err != nil || !reflect.DeepEqual(actual, before) {
		t.Fatalf("the delta has type %d and gives error %v, expected type %d and an equal state", delta[0], err, format5DeltaType)
	}
	actual, err = actual.ApplyDelta(after.AppendDelta(nil, before.Revision))
	if err != nil || !reflect.DeepEqual(actual, after) {
		t.Errorf("the finalization gives version %d and error %v, expected version %d", actual.ClusterVersion, err, version.Highest)
	}

	registerTestSections(t)
	if !bytes.Equal(before.AppendDelta(nil, 0), delta) {
		t.Error("empty sections changed a delta of stored format 5")
	}
	before.MaxOwnerEpoch = 1
	defer func() {
		if recover() == nil {
			t.Error("a section was dropped before the finalization, expected a panic")
		}
	}()
	before.AppendDelta(nil, 0)
}
