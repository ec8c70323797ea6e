package test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
)

// recordedKeyPrefix begins every key of a recordedLoad.
const recordedKeyPrefix = "recorded-"

// recordedWrite has a nil response unless the request was acknowledged.
type recordedWrite struct {
	request  *sheafv1.WriteRequest
	response *sheafv1.WriteResponse
}

// recordedLoad has a producer at every tile, which writes new keys to each of its strips in turn.
type recordedLoad struct {
	f         *fixture
	cancel    context.CancelFunc
	producers sync.WaitGroup

	mutex        sync.Mutex
	writesByTile map[string][]recordedWrite
}

// listStrips returns the strips of a tile in name order.
func (f *fixture) listStrips(tile string) (strips []string) {
	for _, spec := range f.topology.Tiles {
		if spec.Name == tile {
			strips = append(strips, spec.PrivateStrips...)
		}
	}
	for _, overlap := range f.topology.Overlaps {
		for _, strip := range overlap.Strips {
			if slices.Contains(overlap.Tiles, tile) {
				strips = append(strips, strip.Name)
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(strips)))
}

// startRecordedLoad returns once every tile has acknowledged minRequestCount requests.
func (f *fixture) startRecordedLoad(minRequestCount int) *recordedLoad {
	f.t.Helper()
	ctx, cancel := context.WithCancel(f.ctx)
	l := &recordedLoad{f: f, cancel: cancel, writesByTile: map[string][]recordedWrite{}}
	f.t.Cleanup(l.stop)
	for _, tile := range f.topology.Tiles {
		address, strips := must(f.store.GetAddress(ctx, tile.Name))(f.t), f.listStrips(tile.Name)
		l.producers.Go(func() { l.runProducer(ctx, address, tile.Name, strips) })
	}
	waitUntil(f.t, func() error {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		for _, tile := range f.topology.Tiles {
			if count := len(l.writesByTile[tile.Name]); count < minRequestCount {
				return fmt.Errorf("tile %s has acknowledged %d requests, expected %d", tile.Name, count, minRequestCount)
			}
		}
		return nil
	})
	return l
}

// runProducer repeats each request until it is acknowledged, so only its last one can have an unknown outcome.
func (l *recordedLoad) runProducer(ctx context.Context, address, tile string, strips []string) {
	const writesPerRequest = 4
	service := l.f.store.Service(address)
	for sequence := 1; ctx.Err() == nil; sequence++ {
		write := recordedWrite{request: &sheafv1.WriteRequest{Tile: tile, ProducerId: "gateway", Sequence: proto.Uint64(uint64(sequence))}}
		for index := sequence * writesPerRequest; index < (sequence+1)*writesPerRequest; index++ {
			write.request.Writes = append(write.request.Writes, newPositionWrite(strips[index%len(strips)], fmt.Sprint(recordedKeyPrefix, tile, "-", index), int64(index)))
		}
		for write.response == nil && ctx.Err() == nil {
			if response, err := service.Write(ctx, write.request); err == nil {
				write.response = response
			}
			time.Sleep(loadInterval)
		}
		l.mutex.Lock()
		l.writesByTile[tile] = append(l.writesByTile[tile], write)
		l.mutex.Unlock()
	}
}

func (l *recordedLoad) stop() {
	l.cancel()
	l.producers.Wait()
}

// checkWrites requires every acknowledged write at every tile of its strip, and all or none of any other request.
// cellsByTile is the content of the settled cluster.
func (l *recordedLoad) checkWrites(cellsByTile map[string]map[string]*sheafv1.Cell) {
	t := l.f.t
	t.Helper()
	tilesByStrip, checkedCount := map[string][]string{}, 0
	for tile := range cellsByTile {
		for _, strip := range l.f.listStrips(tile) {
			tilesByStrip[strip] = append(tilesByStrip[strip], tile)
		}
	}
	findCell := func(tile string, write *sheafv1.Write) *sheafv1.Cell {
		return cellsByTile[tile][write.Strip+"/"+write.Field+"/"+write.Key]
	}
	for writer, records := range l.writesByTile {
		for _, record := range records {
			hasEffect := record.response != nil || findCell(writer, record.request.Writes[0]) != nil
			for index, write := range record.request.Writes {
				own := findCell(writer, write)
				if (own != nil) != hasEffect || hasEffect && !proto.Equal(own.Value, write.Value) ||
					record.response != nil && !proto.Equal(own.Version, record.response.Results[index].Version) {
					t.Fatalf("tile %s has {%v} for write %d of {%v}, whose response was {%v}", writer, own, index, record.request, record.response)
				}
				for _, tile := range tilesByStrip[write.Strip] {
					if actual := findCell(tile, write); !proto.Equal(actual.GetVersion(), own.GetVersion()) {
						t.Fatalf("tile %s has {%v}, but its writer %s has {%v}", tile, actual, writer, own)
					}
				}
				checkedCount++
			}
		}
	}
	t.Logf("checked %d writes", checkedCount)
}

// checkProducers requires the receipt of each producer's last acknowledged request to be valid. So must its session
// be, unless isRestored, which must make it invalid.
func (l *recordedLoad) checkProducers(isRestored bool) {
	f := l.f
	f.t.Helper()
	service := f.getService(f.topology.Nodes[0].Name)
	for tile, records := range l.writesByTile {
		last := records[len(records)-1]
		if last.response == nil {
			last = records[len(records)-2]
		}
		checkEqual(f.t, last.response.Results, must(service.Write(f.ctx, last.request))(f.t).Results)
		_, err := service.ReadTile(f.ctx, &sheafv1.ReadTileRequest{Tile: tile, Local: true, Session: last.response.Session})
		if isRestored && last.response.Session != "" {
			checkCode(f.t, err, connect.CodeInvalidArgument)
		} else {
			checkNoError(f.t, err)
		}
	}
}
