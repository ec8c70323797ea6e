package server

import (
	"slices"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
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
			t.Parallel()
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
	}
}
