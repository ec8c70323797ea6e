package store

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
)

var (
	citySeconds = flag.Int("city-seconds", 30, "duration of the load that BenchmarkCity archives")
	cityPath    = flag.String("city-directory", "", "directory in which BenchmarkCity leaves its archive")
)

const cityTileCount, cityOverlapCount, cityKeyCount, cityWritesPerSecond = 2000, 40_000, 25, 60_000

// cityLoad adds the records of the city's writes: one change and one event for each.
type cityLoad struct {
	batch                  Batch
	random                 *rand.Rand
	overlaps, tiles, keys  []string
	positions              []uint64
	now                    int64
	overlapRanks, keyRanks *rand.Zipf
}

func newCityLoad() *cityLoad {
	listNames := func(prefix string, count int) (names []string) {
		for index := range count {
			names = append(names, fmt.Sprint(prefix, index))
		}
		return names
	}
	l := &cityLoad{random: rand.New(rand.NewPCG(1, 2)), now: startTime, positions: make([]uint64, cityTileCount)}
	l.overlaps, l.tiles, l.keys = listNames("border-", cityOverlapCount), listNames("tile-", cityTileCount), listNames("train-", cityKeyCount)
	l.overlapRanks, l.keyRanks = rand.NewZipf(l.random, 1.01, 1, cityOverlapCount-1), rand.NewZipf(l.random, 1.01, 1, cityKeyCount-1)
	return l
}

func (l *cityLoad) addWrites(overlap int, keys []string, isSnapshot bool) {
	tile := overlap % cityTileCount
	l.positions[tile] += 1 + l.random.Uint64N(3)
	change := &sheafv1.Change{
		Position: l.positions[tile], Time: uint64(l.now), Token: "gateway", ProducerId: "@1800000000000:ABCDEFGHIJKLMN", Sequence: l.positions[tile],
	}
	var cells []*sheafv1.Cell
	for _, key := range keys {
		value, version := client.Integer(l.random.Int64N(1e6)), &sheafv1.Version{Origin: l.tiles[tile], Timestamp: uint64(l.now)}
		strip := l.overlaps[overlap]
		cells = append(cells, &sheafv1.Cell{Strip: strip, Field: "position", Key: key, Value: value, OverlapValue: value, Version: version})
		change.Writes = append(change.Writes, &sheafv1.ChangedCell{Strip: strip, Field: "position", Key: key, Value: value, Timestamp: uint64(l.now)})
	}
	l.batch.AddChanges(l.now, &sheafv1.TileChanges{Tile: l.tiles[tile], Changes: []*sheafv1.Change{change}, Cursor: make([]byte, 32)})
	state := State{Time: l.now, Tile: l.tiles[tile], Status: StatusAgreed, Version: l.positions[tile]}
	l.batch.AddEvent(l.overlaps[overlap], state, isSnapshot, cells)
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkCity archives the city's load as fast as it can, and then replays busy, quiet and absent overlaps at random times.
func BenchmarkCity(b *testing.B) {
	path := *cityPath
	if path == "" {
		path = b.TempDir()
	}
	load, startCPUTime := newCityLoad(), readCPUTime()
	writer, err := Open(path, newOptions(0))
	checkNoError(b, err)
	appendBatch := func() {
		checkNoError(b, writer.Append(&load.batch, load.now))
		load.batch.Reset()
	}
	for overlap := range cityOverlapCount {
		if overlap%1000 == 0 {
			appendBatch()
		}
		load.now++
		load.addWrites(overlap, load.keys, true)
	}
	loadStart, writeCount := load.now, *citySeconds*cityWritesPerSecond
	for index := range writeCount {
		load.now = loadStart + int64(index+1)*1e6/cityWritesPerSecond
		load.addWrites(int(load.overlapRanks.Uint64()), load.keys[load.keyRanks.Uint64():][:1], false)
		if (index+1)%(cityWritesPerSecond/4) == 0 {
			appendBatch()
		}
	}
	checkNoError(b, writer.Close())
	cpuTime, byteCount := readCPUTime()-startCPUTime, int64(0)
	checkNoError(b, filepath.Walk(path, func(_ string, info fs.FileInfo, err error) error {
		byteCount += info.Size()
		return err
	}))

	var durations []time.Duration
	for index := range 60 {
		overlap := []string{load.overlaps[0], load.overlaps[load.random.IntN(1000)], load.overlaps[load.random.IntN(cityOverlapCount)], "absent"}[index%4]
		start, cellCount := time.Now(), cityKeyCount
		if overlap == "absent" {
			cellCount = 0
		}
		checkReplay(b, path, overlap, loadStart+1+load.random.Int64N(load.now-loadStart), cellCount)
		durations = append(durations, time.Since(start))
	}
	slices.Sort(durations)
	writeCount += cityOverlapCount * cityKeyCount
	b.ReportMetric(float64(cpuTime.Microseconds())/float64(writeCount), "cpu-µs/write")
	b.ReportMetric(float64(byteCount)/float64(writeCount), "bytes/write")
	b.ReportMetric(float64(writer.number-1), "segments")
	b.ReportMetric(float64(durations[len(durations)/2].Milliseconds()), "median-replay-ms")
	b.ReportMetric(float64(durations[len(durations)-1].Milliseconds()), "max-replay-ms")
}

// BenchmarkReplayOfLargeOverlap replays the time just before a checkpoint, which has the most rows.
func BenchmarkReplayOfLargeOverlap(b *testing.B) {
	const cellCount = 50_000
	path, load := b.TempDir(), newCityLoad()
	writer, err := Open(path, newOptions(0))
	checkNoError(b, err)
	checkNoError(b, writer.Append(&load.batch, load.now))
	keys := make([]string, cellCount)
	for index := range keys {
		keys[index] = fmt.Sprint("train-", index)
	}
	load.addWrites(0, keys, true)
	for range cellCount - 1 {
		load.now++
		load.addWrites(0, keys[load.random.IntN(cellCount):][:1], false)
	}
	checkNoError(b, errors.Join(writer.Append(&load.batch, load.now), writer.Close()))
	for b.Loop() {
		checkReplay(b, path, load.overlaps[0], load.now, cellCount)
	}
}

// BenchmarkReplayInLongCatalog has the catalog of a month of the city, and the tables of only its last segment.
func BenchmarkReplayInLongCatalog(b *testing.B) {
	const segmentCount = 750_000
	path, load := b.TempDir(), newCityLoad()
	writer, err := Open(path, newOptions(0))
	checkNoError(b, err)
	var catalog []byte
	for number := uint64(1); number < segmentCount; number++ {
		start := load.now
		load.now += 3_500_000
		info := segmentInfo{number, 1, 14 * number, 14 * (number + 1), start, load.now, []timestampRange{{uint64(start), uint64(load.now)}}}
		catalog = appendCatalogEntry(catalog, &info)
	}
	checkNoError(b, replaceContent(writer.directory.getPath(catalogName), catalog))
	writer.number = segmentCount
	checkNoError(b, writer.Append(&load.batch, load.now))
	load.now++
	load.addWrites(0, load.keys, true)
	checkNoError(b, errors.Join(writer.Append(&load.batch, load.now), writer.Close()))
	for b.Loop() {
		checkReplay(b, path, load.overlaps[0], load.now, cityKeyCount)
	}
}

func checkReplay(b *testing.B, path, overlap string, at int64, cellCount int) {
	reader, err := OpenReader(path)
	checkNoError(b, err)
	border, err := reader.Replay(overlap, time.UnixMicro(at), 0)
	checkNoError(b, err)
	if len(border.Cells) != cellCount || len(border.Authors) != cellCount {
		b.Fatalf("%s has %d cells and %d authors, expected %d", overlap, len(border.Cells), len(border.Authors), cellCount)
	}
}
