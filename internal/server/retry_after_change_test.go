package server

import (
	"fmt"
	"slices"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

func TestRetryGetsItsFirstResultAfterItsNamesAreRemoved(t *testing.T) {
	addField := func(kind string) func(*topology.File) {
		return func(file *topology.File) {
			file.Fields = append(file.Fields, topology.FieldSpec{Name: "added", Type: kind})
		}
	}
	removeField := func(file *topology.File) {
		file.Fields = slices.DeleteFunc(file.Fields, func(field topology.FieldSpec) bool { return field.Name == "added" })
	}
	removeStrip := func(file *topology.File) {
		file.Tiles[0].PrivateStrips = slices.DeleteFunc(file.Tiles[0].PrivateStrips, func(name string) bool { return name == "yard" })
	}
	for name, test := range map[string]struct {
		edits        []func(*topology.File)
		expectedCode connect.Code
		expectedText string
	}{
		"strip":      {[]func(*topology.File){removeStrip}, connect.CodeNotFound, "has no strip"},
		"field":      {[]func(*topology.File){removeField}, connect.CodeNotFound, "unknown field"},
		"field type": {[]func(*topology.File){removeField, addField("integer")}, connect.CodeInvalidArgument, "has type integer"},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				cluster := startCluster(t)
				cluster.west.waitForClusterState(t)
				requireNoError(t, cluster.west.applyChange(t.Context(), func(file *topology.File) {
					addField("text")(file)
					addWestStrip("yard")(file)
				}))
				write := newNoteWrite("k", "v")
				write.Strip, write.Field, write.Precondition = "yard", "added", &sheafv1.Precondition{}
				request := newWestRequest(newNoteWrite("k", "v"), write)
				request.ProducerId, request.Sequence = "p", new(uint64(1))
				first, err := cluster.west.client.Write(t.Context(), request)
				requireNoError(t, err)
				for index, edit := range test.edits {
					current, err := cluster.west.client.GetTopologyFile(t.Context(), &sheafv1.GetTopologyFileRequest{})
					requireNoError(t, err)
					_, err = cluster.west.applyEditsOfFirstGeneration(t, current.File, uint64(3+index), edit, setBaseGeneration(current.Generation))
					requireNoError(t, err)
				}

				for _, entry := range []*testNode{cluster.west, cluster.central} {
					retry, err := entry.client.Write(t.Context(), request)
					requireNoError(t, err)
					if !proto.Equal(&sheafv1.WriteResponse{Results: retry.Results}, &sheafv1.WriteResponse{Results: first.Results}) {
						t.Errorf("the retry has the results %v, expected %v", retry.Results, first.Results)
					}
				}
				write.Key = "other"
				_, err = cluster.west.client.Write(t.Context(), request)
				checkGRPCRefusal(t, err, connect.CodeAlreadyExists, "other writes")
				request.Sequence = new(uint64(2))
				_, err = cluster.west.client.Write(t.Context(), request)
				checkGRPCRefusal(t, err, test.expectedCode, test.expectedText)
			})
		})
	}
}

func TestRetryNamesAJoinedOriginAfterItsTileHasLeftTheStrip(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		cluster := startCluster(t)
		entry, first := cluster.west, cluster.west.getFirstGeneration(t)
		// The strip grows from depot to west, one tile in each generation.
		tiles, generation := []string{"depot", "east", "central", "west"}, uint64(1)
		applyOverlaps := func(count int) {
			generation++
			_, err := entry.applyEditsOfFirstGeneration(t, first, generation, setBaseGeneration(generation-1), func(file *topology.File) {
				file.Tiles = append(file.Tiles, topology.TileSpec{Name: "depot", Node: "n0", PrivateStrips: []string{"sidings"}})
				for index := range count {
					file.Overlaps = append(file.Overlaps, topology.OverlapSpec{Name: fmt.Sprint("o", index), Tiles: tiles[index : index+2], Strips: []topology.StripSpec{{Name: "yard"}}})
				}
			})
			requireNoError(t, err)
		}
		for count := 1; count < len(tiles); count++ {
			applyOverlaps(count)
		}
		write := newNoteWrite("k", "v")
		write.Strip = "yard"
		_, err := entry.client.Write(t.Context(), &sheafv1.WriteRequest{Tile: "central", Writes: []*sheafv1.Write{write}})
		requireNoError(t, err)
		waitUntil(t, "west has the write", func() bool {
			response, _ := entry.client.ReadOverlap(t.Context(), &sheafv1.ReadOverlapRequest{Tile: "west", Overlap: "o2"})
			return response.GetVersion() != 0 && len(response.GetCells()) == 1
		})
		request := newWestRequest(write, write)
		request.ProducerId, request.Sequence = "p", new(uint64(1))
		expected, err := entry.client.Write(t.Context(), request)
		requireNoError(t, err)
		checkRetry := func(step string) {
			retry, err := entry.client.Write(t.Context(), request)
			requireNoError(t, err)
			if !proto.Equal(&sheafv1.WriteResponse{Results: retry.Results}, &sheafv1.WriteResponse{Results: expected.Results}) {
				t.Errorf("%s: the retry has the results %v, expected %v", step, retry.Results, expected.Results)
			}
		}
		// West leaves the strip, which is then removed, added again, and removed again.
		for _, count := range []int{2, 0, 3, 0} {
			applyOverlaps(count)
			checkRetry(fmt.Sprint(count, " overlaps"))
		}
		_, err = entry.applyEditsOfFirstGeneration(t, first, generation+1, setBaseGeneration(generation), removeTile("central"))
		requireNoError(t, err)
		checkRetry("removed origin tile")

		// A generation that an earlier release has applied keeps no removed origins.
		for _, member := range []*testNode{cluster.west, cluster.central, cluster.east} {
			clear(member.server.owners.Topology().OriginNames)
		}
		_, err = entry.client.Write(t.Context(), request)
		checkGRPCRefusal(t, err, connect.CodeOutOfRange, "has committed")
	})
}
