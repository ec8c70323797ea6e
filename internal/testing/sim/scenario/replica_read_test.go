package scenario

import (
	"fmt"
	"runtime"
	"testing"
	"time"
	"unsafe"
	"weak"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

func TestBackupKeepsOnlyTheLatestViewOfAReplica(t *testing.T) {
	const readCount, path = 20, "first/first/note/k"
	s := startUnchecked(t, makeGroupFile(1, "abc", "first@a"), 1)
	s.writeValue(path, cell.NewText("kept"))
	backup := s.GetNode("b")
	var registers []weak.Pointer[byte]
	for index := range readCount {
		s.writeValue(fmt.Sprint(path, index), cell.NewText("written"))
		s.RunFor(150 * time.Millisecond)
		key := resolveKey(backup, path)
		request := &node.ReadTileRequest{Tile: key.Strip.Tile, Keys: []node.Key{key}, Timeout: time.Second, Consistency: node.Consistency{IsReplicaRead: true, AllowsStale: true}}
		request.Done = func(result node.TileResult, err error) {
			s.require(err == nil && len(result.Cells) == 1 && result.Cells[0].Register != "", fmt.Sprint("the key's value, but the read returned ", err))
			registers = append(registers, weak.Make(unsafe.StringData(string(result.Cells[0].Register))))
		}
		backup.Submit(func(machine *node.Node) { machine.ReadTile(request) })
		s.waitUntil("the read to end", func() bool { return len(registers) > index })
	}
	runtime.GC()
	liveCount := 0
	for _, register := range registers {
		if register.Value() != nil {
			liveCount++
		}
	}
	s.require(liveCount <= 2, fmt.Sprintf("at most 2 of %d views in memory, but there are %d", readCount, liveCount))
}
