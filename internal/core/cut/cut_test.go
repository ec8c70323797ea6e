package cut

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/core/spill"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/snapshot"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// The tiles a, b and c share the strip "line", and a also has the strip "yard".
const topologyJSON = `{"format_version": 1, "cluster_id": "cut", "generation": 1,
"nodes": [{"name": "n0", "machine": "m0", "peer_address": "127.0.0.1:7000", "client_address": "127.0.0.1:8000"},
          {"name": "n1", "machine": "m1", "peer_address": "127.0.0.1:7001", "client_address": "127.0.0.1:8001"}],
"fields": [{"name": "position", "type": "integer"}],
"tiles": [{"name": "a", "node": "n0", "private_strips": ["yard"]}, {"name": "b", "node": "n0"}, {"name": "c", "node": "n1"}],
"overlaps": [{"name": "a-b", "tiles": ["a", "b"], "strips": [{"name": "line"}]},
             {"name": "b-c", "tiles": ["b", "c"], "strips": [{"name": "line"}]}]}`

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func write(previous cell.Register, tile string, timestamp uint64, value cell.Value) cell.Register {
	delta, _ := previous.Write(topology.NewTileID(tile), timestamp, value)
	return delta
}

// put writes its own timestamp as the value.
func put(previous cell.Register, tile string, timestamp uint64) cell.Register {
	return write(previous, tile, timestamp, cell.NewInteger(int64(timestamp)))
}

func encodeCell(strip, name string, register cell.Register) []byte {
	key := section.AppendKey(nil, &topology.Field{ID: topology.NewFieldID("position")}, name)
	return codec.AppendBytes(codec.AppendBytes(codec.AppendFixed(nil, topology.NewStripID(strip)), key), register)
}

func logOwn(cells ...[]byte) []byte {
	return codec.AppendBytes(nil, (&stored.Record{Type: stored.RecordWrite, Cells: slices.Concat(cells...)}).Append(nil))
}

func logLearned(cells ...[]byte) []byte {
	return codec.AppendBytes(nil, (&stored.Record{Type: stored.RecordCells, Cells: slices.Concat(cells...)}).Append(nil))
}

func logWatermark(cutoff, watermark uint64) []byte {
	record := stored.Record{Type: stored.RecordWatermark, Strip: topology.NewStripID("line"), Cutoff: cutoff, Watermark: watermark}
	return codec.AppendBytes(nil, record.Append(nil))
}

func logReceipt(sequence uint64) []byte {
	record := stored.Record{Type: stored.RecordWrite, Producer: "p", Receipts: []stored.Receipt{{Sequence: sequence, Results: "results"}}}
	return codec.AppendBytes(nil, record.Append(nil))
}

func newTestMerger() *Merger {
	compiled := must(topology.ParseTopology([]byte(topologyJSON)))
	state := must(clusterstate.Create(compiled, clusterstate.CreationOptions{Origin: 1}))
	return must(NewMerger(state, compiled, spill.NewStore(new(spill.MemoryFile))))
}

func listTiles(merger *Merger) (tiles []*topology.LocalTile) {
	err := merger.VisitTiles(func(tile *topology.LocalTile) error {
		tiles = append(tiles, tile)
		return nil
	})
	return must(tiles, err)
}

// mergeLogs requires the same file for each order of the tiles.
func mergeLogs(t *testing.T, logs map[string]Log) *snapshot.Reader {
	var first []byte
	for _, order := range [][]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
		merger, output := newTestMerger(), new(bytes.Buffer)
		tiles := listTiles(merger)
		for _, index := range order {
			if err := merger.AddLog(tiles[index], logs[tiles[index].Name]); err != nil {
				t.Fatal(err)
			}
		}
		if err := merger.Write(output, time.Unix(1, 0), nil); err != nil {
			t.Fatal(err)
		}
		if first == nil {
			first = output.Bytes()
		} else if !bytes.Equal(first, output.Bytes()) {
			t.Errorf("the order %v of the tiles gives another file", order)
		}
	}
	return must(snapshot.NewReader(bytes.NewReader(first), int64(len(first))))
}

// listLiveTimestamps returns those of each key, in order.
func listLiveTimestamps(t *testing.T, reader *snapshot.Reader) map[string][]uint64 {
	timestamps := map[string][]uint64{}
	err := reader.VisitStrips(func(part snapshot.StripPart) error {
		for key, register := range part.Cells() {
			name := string(key[section.FieldIDSize:])
			timestamps[name] = nil
			for entry := range register.Entries() {
				if entry.IsFloor() {
					return fmt.Errorf("key %q has a floor, expected none", name)
				} else if entry.IsLive() {
					timestamps[name] = append(timestamps[name], entry.Timestamp)
				}
			}
			slices.Sort(timestamps[name])
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return timestamps
}

func TestRulesOfTheCut(t *testing.T) {
	onLine := func(register cell.Register) []byte { return encodeCell("line", "k", register) }
	inYard := func(register cell.Register) []byte { return encodeCell("yard", "y", register) }
	byA, byB, byC := put("", "a", 10), put("", "b", 11), put("", "c", 12)
	deletedByC := write(byB, "c", 20, cell.Deleted)
	for name, c := range map[string]struct {
		logs     map[string]Log
		expected map[string][]uint64
	}{
		"concurrent writes stay siblings": {
			map[string]Log{"a": {Prefix: logOwn(onLine(byA))}, "c": {Prefix: logOwn(onLine(byC))}},
			map[string][]uint64{"k": {10, 12}},
		},
		"a tail completes the request that a neighbour's prefix shows": {
			map[string]Log{"a": {Tail: logOwn(onLine(byA), inYard(byA))}, "b": {Prefix: logLearned(onLine(byA))}},
			map[string][]uint64{"k": {10}, "y": {10}},
		},
		"a cell that a tail has learned is left out": {
			map[string]Log{"b": {Prefix: logOwn(onLine(byB)), Tail: logLearned(onLine(put(byB, "a", 20)))}},
			map[string][]uint64{"k": {11}},
		},
		"a watermark keeps a purged value dead": {
			map[string]Log{"a": {Prefix: logOwn(onLine(byA))}, "b": {Prefix: logWatermark(30, 30)}},
			map[string][]uint64{},
		},
		"a watermark keeps the values that its tile holds": {
			map[string]Log{
				"a": {Prefix: logOwn(onLine(byA))},
				"b": {Prefix: slices.Concat(logLearned(onLine(byA), onLine(byC)), logWatermark(30, 30))},
			},
			map[string][]uint64{"k": {10, 12}},
		},
		"a watermark in a tail does not count, since the cells that it covers do not": {
			map[string]Log{"a": {Prefix: logOwn(onLine(byA))}, "b": {Tail: slices.Concat(logLearned(onLine(byA)), logWatermark(30, 30))}},
			map[string][]uint64{"k": {10}},
		},
		"a write in a tail supersedes through a write that is left out": {
			map[string]Log{
				"b": {Prefix: logOwn(onLine(byB))},
				"a": {Tail: slices.Concat(logLearned(onLine(deletedByC)), logOwn(onLine(put(deletedByC, "a", 30))))},
			},
			map[string][]uint64{"k": {30}},
		},
		"it does so behind a concurrent learned write too": {
			map[string]Log{
				"b": {Prefix: logOwn(onLine(byB))},
				"a": {Tail: slices.Concat(
					logLearned(onLine(deletedByC)), logLearned(onLine(put(deletedByC, "c", 25))), logOwn(onLine(put(deletedByC, "a", 30))),
				)},
			},
			map[string][]uint64{"k": {30}},
		},
		"a concurrent write that is left out supersedes nothing": {
			map[string]Log{
				"b": {Prefix: logOwn(onLine(byB))},
				"a": {Tail: slices.Concat(logLearned(onLine(deletedByC)), logOwn(onLine(put("", "a", 30))))},
			},
			map[string][]uint64{"k": {11, 30}},
		},
	} {
		t.Run(name, func(t *testing.T) {
			if difference := cmp.Diff(c.expected, listLiveTimestamps(t, mergeLogs(t, c.logs))); difference != "" {
				t.Errorf("live timestamps (-expected +actual):\n%s", difference)
			}
		})
	}
}

func TestStripHasTheHighestCutoffAndWatermark(t *testing.T) {
	for expectedCutoff, tail := range map[uint64][]byte{
		40: nil,
		50: logWatermark(50, 45),
		60: logOwn(encodeCell("line", "k", put("", "c", 70).RaiseFloor(60))),
	} {
		reader := mergeLogs(t, map[string]Log{"a": {Prefix: logWatermark(40, 10)}, "b": {Prefix: logWatermark(30, 20)}, "c": {Tail: tail}})
		var actual snapshot.Strip
		expected := snapshot.Strip{ID: topology.NewStripID("line"), Cutoff: expectedCutoff, Watermark: 20}
		err := reader.VisitStrips(func(part snapshot.StripPart) error {
			actual = part.Strip
			return nil
		})
		if err != nil || actual != expected {
			t.Errorf("the strip is %+v with error %v, expected %+v", actual, err, expected)
		}
	}
}

func TestReceiptsIncludeTheTail(t *testing.T) {
	reader := mergeLogs(t, map[string]Log{"b": {Prefix: logReceipt(1), Tail: logReceipt(2), OwnerEpoch: 7}, "c": {OwnerEpoch: 3}})
	var sequences []uint64
	err := reader.VisitTile(topology.NewTileID("b"), func(encoded []byte) error {
		var record stored.Record
		err := record.Decode(encoded)
		for _, receipt := range record.Receipts {
			sequences = append(sequences, receipt.Sequence)
		}
		return err
	})
	if err != nil || !slices.Equal(sequences, []uint64{1, 2}) || reader.Header.MaxOwnerEpoch != 7 {
		t.Errorf("the sequences are %v and the owner epoch is %d, with error %v, expected [1 2] and 7", sequences,
			reader.Header.MaxOwnerEpoch, err)
	}
}

func TestMergerRefusesMalformedRepeatedAndMissingLogs(t *testing.T) {
	merger := newTestMerger()
	first := listTiles(merger)[0]
	checkError := func(err error, expected string) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected %q", err, expected)
		}
	}
	checkError(merger.AddLog(first, Log{Tail: logReceipt(1)[:5]}), `decode the log of tile "a"`)
	if err := merger.AddLog(first, Log{}); err != nil {
		t.Fatal(err)
	}
	checkError(merger.AddLog(first, Log{}), `tile "a" has two logs`)
	checkError(merger.Write(new(bytes.Buffer), time.Time{}, nil), `the log of tile "b" is missing`)
}
