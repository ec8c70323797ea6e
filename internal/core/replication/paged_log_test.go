package replication

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"
)

func TestPagedLogMatchesASliceAndLeavesClonesIntact(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		start := rapid.Uint64Range(0, 3*pageSize).Draw(t, "start")
		log, model := newPagedLog(start), []byte{}
		clone, cloneModel := log.clone(), []byte{}
		drawOffset := func(t *rapid.T) uint64 {
			offset := rapid.Uint64Range(log.start, log.end).Draw(t, "offset")
			if aligned := offset / pageSize * pageSize; aligned >= log.start && rapid.Bool().Draw(t, "isAligned") {
				return aligned
			}
			return offset
		}
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				data := bytes.Repeat([]byte{rapid.Byte().Draw(t, "fill")}, rapid.IntRange(0, 2*pageSize).Draw(t, "size"))
				log.append(data)
				model = append(model, data...)
			},
			"moveFrom": func(t *rapid.T) {
				data := bytes.Repeat([]byte{rapid.Byte().Draw(t, "fill")}, rapid.IntRange(0, 3*pageSize).Draw(t, "size"))
				source := newPagedLog(log.end)
				source.append(data)
				log.moveFrom(&source)
				model = append(model, data...)
			},
			"truncate": func(t *rapid.T) {
				log.truncate(drawOffset(t))
				model = model[:log.end-log.start]
			},
			"trim": func(t *rapid.T) {
				offset := drawOffset(t)
				model = model[offset-log.start:]
				log.trim(offset)
			},
			"clone": func(*rapid.T) { clone, cloneModel = log.clone(), bytes.Clone(model) },
			"": func(t *rapid.T) {
				if !bytes.Equal(log.read(nil, log.start, log.end), model) || !bytes.Equal(clone.read(nil, clone.start, clone.end), cloneModel) {
					t.Fatal("the log or its clone differs from the model")
				}
			},
		})
	})
}
