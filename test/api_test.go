package test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/google/go-cmp/cmp"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/testing/protocmp"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/clustertest"
)

type jsonResponse struct {
	statusCode int
	outcome    string
	// body is in Go's canonical form: no white space, and properties in name order.
	body string
}

// postJSON calls a method over HTTP/1.1, as curl would.
func (f *fixture) postJSON(node, method, body string) jsonResponse {
	f.t.Helper()
	response, err := clustertest.HTTPClient.Post(f.Node(node).URL()+"/sheaf.v1.SheafService/"+method, "application/json", strings.NewReader(body))
	checkNoError(f.t, err)
	defer response.Body.Close()
	var decoded any
	if content := must(io.ReadAll(response.Body))(f.t); json.Unmarshal(content, &decoded) != nil {
		f.t.Fatalf("%s answered %s with %q, expected JSON", method, response.Status, content)
	}
	return jsonResponse{response.StatusCode, response.Header.Get("Sheaf-Outcome"), string(must(json.Marshal(decoded))(f.t))}
}

func checkEqual(t testing.TB, expected, actual any) {
	t.Helper()
	if difference := cmp.Diff(expected, actual, protocmp.Transform()); difference != "" {
		t.Fatalf("-expected +actual:\n%s", difference)
	}
}

func TestExampleValuesThroughJSON(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	written := f.postJSON("n0", "Write", `{"tile": "west", "writes": [
		{"strip": "west-tunnel", "field": "position", "key": "train-7", "value": {"integer": "2000"}},
		{"strip": "line-a", "field": "signal-offset", "key": "s1", "value": {"integer": "1000"}}]}`)
	checkContains(t, written.body, `"results":[{"version":{"origin":"west","timestamp":"`)
	checkContains(t, f.postJSON("n1", "ReadOverlap", `{"tile": "central", "overlap": "west-central", "timeoutMs": 5000}`).body,
		`"status":"OVERLAP_STATUS_AGREED"`,
		`"overlapValue":{"integer":"2000"},"strip":"west-tunnel","value":{"integer":"50000"}`,
		`"overlapValue":{"integer":"1000"},"strip":"line-a","value":{"integer":"76000"}`)
	checkContains(t, f.postJSON("n2", "ReadTile", `{"tile": "east", "timeoutMs": 5000}`).body,
		`"key":"s1","settled":true,"strip":"line-a","value":{"integer":"76000"}`)
}

func TestExampleValuesThroughGRPC(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	getService := func(node string) sheafv1connect.SheafServiceClient {
		return sheafv1connect.NewSheafServiceClient(&http.Client{Transport: transport}, f.Node(node).URL(), connect.WithGRPC())
	}
	must(getService("n0").Write(f.ctx, &sheafv1.WriteRequest{Tile: "west", Writes: []*sheafv1.Write{newPositionWrite("west-tunnel", "train-7", 2000)}}))(t)

	stream := must(getService("n0").WriteStream(f.ctx))(t)
	for _, strip := range []string{"no-such-strip", "line-a"} {
		checkNoError(t, stream.Send(&sheafv1.WriteRequest{Tile: "west", Writes: []*sheafv1.Write{client.Put(strip, "signal-offset", "s1", client.Integer(1000))}}))
	}
	checkNoError(t, stream.CloseRequest())
	refused := must(stream.Receive())(t)
	checkEqual(t, sheafv1.WriteOutcome_WRITE_OUTCOME_REFUSED, refused.Outcome)
	checkEqual(t, "not_found", refused.Error.GetCode())
	checkEqual(t, sheafv1.WriteOutcome_WRITE_OUTCOME_COMMITTED, must(stream.Receive())(t).Outcome)
	if _, err := stream.Receive(); !errors.Is(err, io.EOF) {
		t.Fatalf("the stream ended with %v, expected EOF", err)
	}

	response := must(getService("n1").ReadOverlap(f.ctx, &sheafv1.ReadOverlapRequest{Tile: "central", Overlap: "west-central", TimeoutMs: readTimeoutMs}))(t)
	checkEqual(t, agreed, response.Status)
	checkInteger(t, indexCells(response.Cells), "west-tunnel/position/train-7", 50000)
	checkInteger(t, indexCells(response.Cells), "line-a/signal-offset/s1", 76000)
}

func TestExampleValuesThroughGoClient(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.write("west", newPositionWrite("west-tunnel", "train-7", 2000), client.Put("line-a", "signal-offset", "s1", client.Integer(1000)))
	// Gossip alone carries the write two tiles on: a local read runs no round.
	waitUntil(t, func() error {
		if actual := f.readLocalCells("east")["line-a/signal-offset/s1"].GetValue().GetInteger(); actual != 76000 {
			return fmt.Errorf("signal offset at east is %d, expected 76000", actual)
		}
		return nil
	})
	central := f.readAgreed("central", "west-central")
	checkInteger(t, indexCells(central.Cells), "west-tunnel/position/train-7", 50000)

	f.write("west", client.Delete("west-tunnel", "position", "train-7"))
	historical := must(f.store.ReadOverlap(f.ctx, &sheafv1.ReadOverlapRequest{Tile: "west", Overlap: "west-central", AtVersion: central.Version}))(t)
	checkEqual(t, sheafv1.OverlapStatus_OVERLAP_STATUS_HISTORICAL, historical.Status)
	checkInteger(t, indexCells(historical.Cells), "west-tunnel/position/train-7", 2000)

	keys := []*sheafv1.CellKey{{Strip: "west-tunnel", Field: "position", Key: "train-7"}, {Strip: "west-tunnel", Field: "position", Key: "absent"}}
	cells := indexCells(must(f.store.ReadTile(f.ctx, &sheafv1.ReadTileRequest{Tile: "central", Keys: keys, TimeoutMs: readTimeoutMs}))(t).Cells)
	checkEqual(t, &sheafv1.Cell{Strip: "west-tunnel", Field: "position", Key: "absent", Settled: true}, cells["west-tunnel/position/absent"])
	if deleted := cells["west-tunnel/position/train-7"]; !deleted.GetDeleted() || !deleted.Settled || deleted.Value != nil {
		t.Errorf("cell is {%v}, expected a settled delete", deleted)
	}
}

func TestConcurrentWritesStayConflictsUntilSuperseded(t *testing.T) {
	f := startFixture(t, localcluster.Options{RelayNetwork: true})
	f.writeConflict("train-7")
	response := f.readAgreed("west", "west-central")
	checkEqual(t, uint32(1), response.ConflictCount)
	cell := response.Cells[0]
	checkEqual(t, []int64{50000, 1000}, []int64{cell.Value.GetInteger(), cell.Conflicts[0].Value.GetInteger()})

	resolution := newPositionWrite("west-tunnel", "train-7", 1500)
	resolution.Precondition = &sheafv1.Precondition{Versions: []*sheafv1.Version{cell.Version}}
	_, err := f.store.Write(f.ctx, "west", resolution)
	checkCode(t, err, connect.CodeFailedPrecondition)
	resolution.Precondition = client.IfUnchanged(cell)
	checkEqual(t, 2, len(f.write("west", resolution)[0].Supersedes))
	response = f.readAgreed("central", "west-central")
	checkEqual(t, uint32(0), response.ConflictCount)
	checkInteger(t, indexCells(response.Cells), "west-tunnel/position/train-7", 50500)
}

func TestBadInputIsRefusedAndChangesNothing(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.write("west", newPositionWrite("west-tunnel", "existing", 1))
	before := f.readLocalCells("west")

	// Each request starts with a valid write, which must not take effect either.
	const validWrite = `{"strip": "west-depot", "field": "position", "key": "k", "value": {"integer": "1"}}`
	formatRequest := func(writes string) string { return `{"tile": "west", "writes": [` + validWrite + `, ` + writes + `]}` }
	formatWrite := func(strip, field, key, rest string) string {
		return fmt.Sprintf(`{"strip": %q, "field": %q, "key": %q, %s}`, strip, field, key, rest)
	}
	formatValue := func(field, value string) string {
		return formatRequest(formatWrite("west-tunnel", field, "k", `"value": `+value))
	}
	longText := formatWrite("west-tunnel", "note", "k", `"value": {"text": "`+strings.Repeat("x", 64<<10)+`"}`)
	for _, test := range []struct{ name, body, code, messagePart string }{
		{"unknown tile", `{"tile": "nowhere", "writes": [` + validWrite + `]}`, "not_found", "nowhere"},
		{"forwarded to a tile without the strip", `{"tile": "east", "writes": [` + validWrite + `]}`, "not_found", "west-depot"},
		{"unknown strip", formatRequest(formatWrite("nowhere", "position", "k", `"delete": true`)), "not_found", "nowhere"},
		{"strip of other tiles", formatRequest(formatWrite("east-bridge", "position", "k", `"delete": true`)), "not_found", "east-bridge"},
		{"unknown field", formatValue("speed", `{"integer": "1"}`), "not_found", "speed"},
		{"wrong type", formatValue("position", `{"text": "far"}`), "invalid_argument", "integer"},
		{"NaN", formatValue("occupancy", `{"number": "NaN"}`), "invalid_argument", "NaN"},
		{"infinity", formatValue("occupancy", `{"number": "-Infinity"}`), "invalid_argument", "Inf"},
		{"value at the modulus", formatValue("signal-offset", `{"integer": "90000"}`), "invalid_argument", "90000"},
		{"negative value under a modulus", formatValue("signal-offset", `{"integer": "-1"}`), "invalid_argument", "-1"},
		{"integer above 2^53", formatValue("position", `{"integer": "9007199254740993"}`), "invalid_argument", "2^53"},
		{"value and delete", formatValue("position", `{"integer": "1"}, "delete": true`), "invalid_argument", "delete"},
		{"neither value nor delete", formatRequest(formatWrite("west-tunnel", "position", "k", `"delete": false`)), "invalid_argument", "value"},
		{"key above 256 bytes", formatRequest(formatWrite("west-tunnel", "position", strings.Repeat("k", 257), `"delete": true`)), "invalid_argument", "256"},
		{"text above 64 KiB", formatValue("note", `{"text": "`+strings.Repeat("x", 64<<10+1)+`"}`), "invalid_argument", "65536"},
		{"10,001 writes", formatRequest(strings.Repeat(validWrite+",", 9999) + validWrite), "invalid_argument", "10000"},
		{"request above 4 MiB", formatRequest(strings.Repeat(longText+",", 64) + longText), "invalid_argument", "4194304"},
		{"failed precondition", formatRequest(formatWrite("west-tunnel", "position", "existing", `"delete": true, "precondition": {}`)), "failed_precondition", "existing"},
		{"sequence without producer", `{"tile": "west", "sequence": "1", "writes": [` + validWrite + `]}`, "invalid_argument", "producer"},
		{"misspelled precondition", formatValue("position", `{"integer": "1"}, "preconditions": {}`), "invalid_argument", "preconditions"},
		{"truncated JSON", `{"tile": "west", "writes": [` + validWrite, "invalid_argument", ""},
	} {
		response := f.postJSON("n0", "Write", test.body)
		if response.statusCode == http.StatusOK || response.outcome != "refused" ||
			!strings.Contains(response.body, `"code":"`+test.code+`"`) || !strings.Contains(response.body, test.messagePart) {
			t.Errorf("%s: response is %.300v, expected a refusal with code %s that names %q", test.name, response, test.code, test.messagePart)
		}
	}
	checkContains(t, f.postJSON("n0", "ReadOverlap", `{"tile": "west", "overlap": "nowhere"}`).body, `"code":"not_found"`)
	checkContains(t, f.postJSON("n0", "ReadOverlap", `{"tile": "west", "overlap": "west-central", "atVersion": "999999999999999999"}`).body, `"code":"not_found"`)
	checkEqual(t, before, f.readLocalCells("west"))
}

func TestValuesAtTheLimitsReachTheNeighbour(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	key, text := strings.Repeat("k", 256), strings.Repeat("ä", 32<<10)
	writes := []*sheafv1.Write{client.Put("east-bridge", "note", key, client.Text(text)), newPositionWrite("east-bridge", key, -1<<53)}
	for len(writes) < 10_000 {
		writes = append(writes, newPositionWrite("east-bridge", fmt.Sprint(len(writes)), 1<<53))
	}
	f.write("central", writes...)
	cells := indexCells(f.readAgreed("east", "central-east").Cells)
	checkEqual(t, len(writes), len(cells))
	checkEqual(t, text, cells["east-bridge/note/"+key].GetValue().GetText())
	checkInteger(t, cells, "east-bridge/position/"+key, -1<<53)
	checkInteger(t, cells, "east-bridge/position/9999", 1<<53)
}

func TestProducerSequencesSurviveRestartAndWipe(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	// send repeats an attempt that met a node between two connections or without a backup.
	send := func(sequence uint64, position int64) (response *sheafv1.WriteResponse, err error) {
		waitUntil(t, func() error {
			response, err = f.getService("n0").Write(f.ctx, &sheafv1.WriteRequest{Tile: "west", ProducerId: "gateway", Sequence: proto.Uint64(sequence),
				Writes: []*sheafv1.Write{newPositionWrite("west-depot", "k", position)}})
			if err != nil && connect.CodeOf(err) == connect.CodeUnavailable {
				return err
			}
			return nil
		})
		return response, err
	}
	// Only the even sequences 2 to 260 commit, so the last 128 start at 6.
	responses := map[uint64]*sheafv1.WriteResponse{}
	for sequence := uint64(2); sequence <= 260; sequence += 2 {
		responses[sequence] = must(send(sequence, int64(sequence)))(t)
	}
	for _, injectFault := range []func(){
		func() {},
		func() { f.selectNodes("n0").Kill(); f.restart("n0") },
		func() { f.wipeAndRestart("n0") },
		// Snapshots replace the records of the producer's writes.
		func() { f.overwriteText(6); f.wipeAndRestart("n0") },
	} {
		f.waitUntilRedundant()
		injectFault()
		for _, sequence := range []uint64{6, 100, 260} {
			repeated := must(send(sequence, int64(sequence)))(t)
			checkEqual(t, responses[sequence].Results, repeated.Results)
			checkEqual(t, true, repeated.Session >= responses[sequence].Session)
			_, err := send(sequence, -1)
			checkCode(t, err, connect.CodeAlreadyExists)
		}
		_, err := send(101, -1)
		checkCode(t, err, connect.CodeAborted)
		_, err = send(2, -1)
		checkCode(t, err, connect.CodeOutOfRange)
		checkInteger(t, f.readLocalCells("west"), "west-depot/position/k", 260)
	}
	must(send(261, 261))(t)
	checkInteger(t, f.readLocalCells("west"), "west-depot/position/k", 261)
}

func TestPagedReadListsEachKeyOnceWhileKeysAreAdded(t *testing.T) {
	const keyCount = 30_000
	f := startFixture(t, localcluster.Options{})
	f.writeKeys("central", "east-bridge", keyCount)
	f.writeKeys("central", "west-tunnel", 10)
	request, occurrences, pageCount := &sheafv1.ReadTileRequest{Tile: "central", Local: true}, map[string]int{}, 0
	var lastToken string
	for epoch := f.getLatestOwnerEpoch("central"); pageCount == 0 || request.PageToken != ""; {
		page, err := f.store.ReadTilePage(f.ctx, request)
		// A busy host can cause a failover. Nothing else may invalidate a token.
		if connect.CodeOf(err) == connect.CodeAborted {
			if latest := f.getLatestOwnerEpoch("central"); latest > epoch {
				epoch, request.PageToken, occurrences, pageCount = latest, "", map[string]int{}, 0
				continue
			}
		}
		checkNoError(t, err)
		for _, cell := range page.Cells {
			if cell.Field == "position" {
				occurrences[cell.Strip+"/"+cell.Key]++
			}
		}
		f.write("central", client.Put("east-bridge", "note", fmt.Sprint(pageCount), client.Text("new")), newPositionWrite("east-bridge", "0", 1))
		lastToken, request.PageToken = request.PageToken, page.NextPageToken
		pageCount++
	}
	if pageCount < 2 || len(occurrences) != keyCount+10 || slices.Max(slices.Collect(maps.Values(occurrences))) != 1 {
		t.Fatalf("%d pages list %d keys, expected several pages that list %d keys once each", pageCount, len(occurrences), keyCount+10)
	}

	f.restart(f.Nodes().Names()...) // Any of them may have issued the token.
	request.PageToken = lastToken
	if _, err := f.store.ReadTilePage(f.ctx, request); connect.CodeOf(err) != connect.CodeAborted {
		t.Errorf("a page token from before the owner's restart gave error %v, expected aborted", err)
	}
}

// getLatestOwnerEpoch returns the highest owner epoch of tile that any node knows.
func (f *fixture) getLatestOwnerEpoch(tile string) (epoch uint64) {
	f.t.Helper()
	for _, node := range f.Nodes().Names() {
		epoch = max(epoch, must(f.getService(node).LocateTile(f.ctx, &sheafv1.LocateTileRequest{Tile: tile}))(f.t).Owner.GetEpoch())
	}
	return epoch
}

func TestAnotherNodesTileIsAnsweredWithItsOwner(t *testing.T) {
	f := startFixture(t, localcluster.Options{NodeFlags: withoutFailover})
	response, err := clustertest.HTTPClient.Post(f.Node("n0").URL()+"/sheaf.v1.SheafService/ReadTile", "application/json", strings.NewReader(`{"tile": "east"}`))
	checkNoError(t, err)
	checkNoError(t, response.Body.Close())
	checkEqual(t, f.Node("n2").ClientAddress(), response.Header.Get("Sheaf-Owner"))

	// Each kind of call follows the refusal to the owner.
	connectToWrongNode := func() *client.Client {
		store := must(client.Connect(f.ctx, client.Config{Routes: map[string]string{"east": f.Node("n0").ClientAddress()}}))(t)
		t.Cleanup(func() { store.Close() })
		return store
	}
	must(connectToWrongNode().Write(f.ctx, "east", newPositionWrite("east-bridge", "train-7", 1)))(t)
	must(connectToWrongNode().ReadTile(f.ctx, &sheafv1.ReadTileRequest{Tile: "east"}))(t)
	errReceived := errors.New("received an event")
	if err := connectToWrongNode().Watch(f.ctx, &sheafv1.WatchRequest{Tile: "east"}, func(*sheafv1.WatchEvent) error { return errReceived }); !errors.Is(err, errReceived) {
		t.Errorf("the watch ended with %v, expected an event", err)
	}
}

func TestWrongContentTypeIsExplained(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	for _, test := range []struct{ method, contentType, expectedText string }{
		{"Write", "application/x-www-form-urlencoded", "application/json"},
		{"Watch", "application/json", "application/connect+json"},
	} {
		response, err := clustertest.HTTPClient.Post(f.Node("n0").URL()+"/sheaf.v1.SheafService/"+test.method, test.contentType, strings.NewReader(`{"tile": "west"}`))
		checkNoError(t, err)
		checkEqual(t, http.StatusUnsupportedMediaType, response.StatusCode)
		checkContains(t, string(must(io.ReadAll(response.Body))(t)), test.expectedText)
		checkNoError(t, response.Body.Close())
	}
}
