package server

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

func newDispatcherRequest(tile string, sequence uint64, writes ...*sheafv1.Write) *sheafv1.WriteRequest {
	return &sheafv1.WriteRequest{Tile: tile, ProducerId: "dispatcher", Sequence: &sequence, Writes: writes}
}

// K261.
func TestOnlyTheDecidingTileAcceptsExclusiveAndOtherKeysTogether(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		c := startClaimCluster(t)
		checkOwner, checkNote := client.Check("line-a", "owner", "k", client.IfUnchanged(nil)), client.Check("line-a", "note", "k", client.IfUnchanged(nil))
		for _, writes := range [][]*sheafv1.Write{
			{client.Put("line-a", "note", "signal", client.Text("clear")), checkOwner},
			{client.Claim("line-a", "owner", "other", client.Text("train"), nil), checkNote},
			{checkNote, checkOwner},
		} {
			_, err := c.west.client.Write(t.Context(), &sheafv1.WriteRequest{Tile: "west", Writes: writes})
			checkGRPCRefusal(t, err, connect.CodeInvalidArgument, `tile "central" decides strip "line-a"`)
			_, err = c.west.client.Write(t.Context(), &sheafv1.WriteRequest{Tile: "central", Writes: writes})
			requireNoError(t, err)
		}
	})
}

// K263.
func TestRefusedClaimDoesNotCountAsCommitted(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		c := startClaimCluster(t)
		claim, lease := client.Claim("line-a", "owner", "k", client.Text("train"), nil), client.Put("line-a", "lease", "k", client.Text("train"))
		writeAfter := func(sequence uint64, afterSequences []uint64, writes ...*sheafv1.Write) error {
			request := newDispatcherRequest("west", sequence, writes...)
			request.AfterSequences, request.ExclusiveStrip = afterSequences, "line-a"
			_, err := c.west.client.Write(t.Context(), request)
			return err
		}
		requireNoError(t, writeAfter(1, nil, claim))
		checkGRPCRefusal(t, writeAfter(2, nil, claim), connect.CodeFailedPrecondition, "precondition")
		checkGRPCRefusal(t, writeAfter(3, []uint64{2}, lease), connect.CodeUnavailable, "must follow sequence 2")
		checkGRPCRefusal(t, writeAfter(2, nil, lease), connect.CodeAborted, "never will")
		checkGRPCRefusal(t, writeAfter(2, nil), connect.CodeAborted, "never will")

		requireNoError(t, writeAfter(3, []uint64{1}))
		for sequence := uint64(4); sequence < 140; sequence++ {
			requireNoError(t, writeAfter(sequence, []uint64{sequence - 1}, lease))
		}
		checkGRPCRefusal(t, writeAfter(140, []uint64{2}, lease), connect.CodeOutOfRange, "no longer known")
	})
}

// K289.
func TestDecidingTileRevealsNoProducerOfItsOwn(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		c := startClaimCluster(t)
		_, err := c.east.client.Write(t.Context(), newDispatcherRequest("east", 4711, client.Put("east-bridge", "note", "k", client.Text("text"))))
		requireNoError(t, err)
		for _, key := range []string{`"strip": "unknown", "field": "note"`, `"strip": "east-bridge", "field": "unknown"`, `"strip": "east-bridge", "field": "owner"`} {
			result := c.east.callJSON(t, "Write", `{"tile": "west", "decidingTile": "east", "producerId": "dispatcher", "sequence": 1,
				"writes": [{`+key+`, "key": "k", "delete": true}]}`)
			if result.status == http.StatusOK || strings.Contains(result.body, "4711") {
				t.Errorf("%s: the answer is %s, expected a refusal without the sequence 4711", key, result.body)
			}
		}
	})
}

// blockDefinition is a generation's field "holder" and strip "block", which west shares with neighbour. "" omits either.
type blockDefinition struct{ fieldKind, neighbour string }

func (d blockDefinition) edit(file *topology.File) {
	if d.fieldKind != "" {
		file.Fields = append(file.Fields, topology.FieldSpec{Name: "holder", Type: "text", Exclusive: new(d.fieldKind == "exclusive")})
	}
	file.Tiles = append(file.Tiles, topology.TileSpec{Name: "yard", Node: "n2", PrivateStrips: []string{"sidings"}})
	strips := []topology.StripSpec{{Name: "block"}}
	index := slices.IndexFunc(file.Overlaps, func(overlap topology.OverlapSpec) bool { return overlap.Name == "west-"+d.neighbour })
	if index >= 0 {
		file.Overlaps[index].Strips = append(file.Overlaps[index].Strips, strips...)
	} else if d.neighbour != "" {
		file.Overlaps = append(file.Overlaps, topology.OverlapSpec{Name: "west-" + d.neighbour, Tiles: []string{"west", d.neighbour}, Strips: strips})
	}
}

// K255. central and east precede west by name, and so decide. yard does not.
func TestRetryDoesNotCommitAgainAfterItsRouteHasChanged(t *testing.T) {
	const exclusive, ordinary = "exclusive", "ordinary"
	for name, test := range map[string]struct {
		generations []blockDefinition
		// expectedCode is 0 for the first result.
		expectedCode connect.Code
	}{
		"to exclusive":         {[]blockDefinition{{ordinary, "central"}, {"", "central"}, {exclusive, "central"}}, 0},
		"to ordinary":          {[]blockDefinition{{exclusive, "central"}, {"", "central"}, {ordinary, "central"}}, connect.CodeOutOfRange},
		"from the called tile": {[]blockDefinition{{exclusive, "yard"}, {exclusive, ""}, {exclusive, "central"}}, 0},
		"to the called tile":   {[]blockDefinition{{exclusive, "central"}, {exclusive, ""}, {exclusive, "yard"}}, connect.CodeOutOfRange},
		"to a third tile":      {[]blockDefinition{{exclusive, "central"}, {exclusive, ""}, {exclusive, "east"}}, connect.CodeOutOfRange},
		"same route":           {[]blockDefinition{{exclusive, "central"}, {exclusive, ""}, {exclusive, "central"}}, 0},
		"removed field":        {[]blockDefinition{{exclusive, "central"}, {"", "central"}}, connect.CodeNotFound},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				c := startCluster(t)
				store, firstFile := connectStore(t, c.west), c.west.getFirstGeneration(t)
				putHolder := func(holder string) *sheafv1.Write { return client.Put("block", "holder", "k", client.Text(holder)) }
				request := newDispatcherRequest("west", 1, putHolder("first"))
				var first *sheafv1.WriteResponse
				for index, definition := range test.generations {
					_, err := c.west.applyEditsOfFirstGeneration(t, firstFile, uint64(index+2), setBaseGeneration(uint64(index+1)), definition.edit)
					if requireNoError(t, err); index == 0 {
						first, err = c.west.client.Write(t.Context(), request)
						requireNoError(t, err)
					}
				}
				// The log of west must outlast its owner.
				requireNoError(t, store.MoveTile(t.Context(), "west", "n1", nil))
				if test.expectedCode == connect.CodeNotFound {
					// This commit must not turn the claim into one that "never will" commit.
					_, err := c.west.client.Write(t.Context(), newDispatcherRequest("west", 2, newNoteWrite("k", "text")))
					requireNoError(t, err)
				}
				retry, err := c.west.client.Write(t.Context(), request)
				if test.expectedCode != 0 {
					checkGRPCRefusal(t, err, test.expectedCode, "")
				} else if requireNoError(t, err); !proto.Equal(retry.Results[0], first.Results[0]) {
					t.Errorf("the retry has the results %v, expected %v", retry.Results, first.Results)
				}
				if test.expectedCode != connect.CodeNotFound {
					_, err = c.west.client.Write(t.Context(), newDispatcherRequest("west", 2, putHolder("second")))
					requireNoError(t, err)
				}
			})
		})
	}
}
