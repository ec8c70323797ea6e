package wire

import (
	"errors"
	"math"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/core/section/sectiontest"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// codec pairs a sample value with its encoder, whose output is the input of Decode.
type codec struct {
	sample any
	encode func(value any) []byte
	decode func(input []byte) (any, error)
}

func newCodec[T any, P interface {
	*T
	Decode([]byte) error
}](sample T, encode func(P) []byte) codec {
	return codec{P(&sample), func(value any) []byte { return encode(value.(P)) }, func(input []byte) (any, error) {
		value := P(new(T))
		return value, value.Decode(input)
	}}
}

func encodeBody[P interface{ Append([]byte) []byte }](message P) []byte {
	return message.Append(nil)[1:]
}

func encodeEntry(entry *DiskEntry) []byte {
	frame, _, _ := SplitFrame(entry.AppendFrame(nil))
	return frame
}

func listCodecs() []codec {
	epoch, retention, data := Epoch{Fence{3, 1 << 60}, 2}, Retention{10, 300}, []byte("data")
	header := LogHeader{epoch, 7, 400, []topology.NodeID{5, 6}, []Ancestor{{Epoch{Fence{2, 9}, 0}, 350}}}
	ranges := &Ranges{Depth: 2, Requests: []uint64{17}, Summaries: []RangeSummary{{Prefix: 18}}}
	return []codec{
		newCodec(Fragment{1, 5000, 4, true, data}, encodeBody),
		newCodec(FragmentAck{1, FragmentWindow{3, [4]uint64{48, 0, 1, 0}}}, encodeBody),
		newCodec(Query{epoch.Fence, 7}, encodeBody),
		newCodec(QueryReply{Fence{0, 4}, epoch.Fence, LogState{header, retention, 500}, 7}, encodeBody),
		newCodec(Fetch{epoch.Fence, epoch, 10, data}, func(m *Fetch) []byte { return m.Append(nil, TypeFetchReply)[1:] }),
		newCodec(Append{true, false, header, 99, retention, 400, data}, encodeBody),
		newCodec(AppendAck{false, true, true, epoch, 99, 404}, encodeBody),
		newCodec(Exchange{Side{8, true}, true, false, true, true, 4, 3, 1 << 42, section.Digest{High: 1, Low: 2}, 900, 2.5, ranges, data}, encodeBody),
		newCodec(Mismatch{Side{8, true}}, encodeBody),
		newCodec(Broadcast{BroadcastID{1, 2, 3, 4}, 5, data}, func(m *Broadcast) []byte { return m.Append(nil, TypeBroadcast)[1:] }),
		newCodec(Record{7, "gateway", []Receipt{{1, "results"}}, data}, func(r *Record) []byte { return r.Append(nil) }),
		newCodec(DiskEntry{Type: EntryFence, Owner: 5, Fence: epoch.Fence, Generation: 7}, encodeEntry),
		newCodec(DiskEntry{Type: EntryInstall, Owner: 5, Header: header, Retention: retention, Offset: 20, Data: data}, encodeEntry),
	}
}

func checkRoundTrip(t *testing.T, c codec, expected any) {
	t.Helper()
	actual, err := c.decode(c.encode(expected))
	if difference := cmp.Diff(expected, actual, cmpopts.EquateEmpty()); err != nil || difference != "" {
		t.Errorf("%T: error %v, difference (-expected +actual):\n%s", expected, err, difference)
	}
}

func TestEncodingsRoundTrip(t *testing.T) {
	for _, c := range listCodecs() {
		checkRoundTrip(t, c, c.sample)
	}
}

func FuzzDecode(f *testing.F) {
	codecs := listCodecs()
	for index, c := range codecs {
		f.Add(uint8(index), c.encode(c.sample))
	}
	f.Fuzz(func(t *testing.T, index uint8, input []byte) {
		c := codecs[int(index)%len(codecs)]
		if value, err := c.decode(input); err == nil {
			checkRoundTrip(t, c, value)
		}
	})
}

func TestCellsThatTheTopologyLacksAreRejected(t *testing.T) {
	side := sectiontest.NewSide(t, "west")
	foreign, _ := cell.Register("").Write(99, 1, cell.NewInteger(1))
	text, _ := cell.Register("").Write(side.Tile.ID, 1, cell.NewText("x"))
	for name, register := range map[string]cell.Register{"origin outside the strip": foreign, "wrong type": text} {
		if _, err := DecodeCells(nil, side.Store.Local, side.Tile, AppendCell(nil, side.GetCell("key"), register)); !errors.Is(err, ErrUndefined) {
			t.Errorf("%s: error is %v, expected ErrUndefined", name, err)
		}
	}
}

func FuzzDecodeCells(f *testing.F) {
	update := sectiontest.NewSide(f, "central").Write("key", 1)
	f.Add(AppendCell(nil, update.Cell, update.Register))
	f.Fuzz(func(t *testing.T, input []byte) {
		side := sectiontest.NewSide(t, "west")
		updates, _ := DecodeCells(nil, side.Store.Local, side.Tile, input)
		for _, update := range updates {
			side.Store.Join(update)
			side.Strip.AppendSiblings(nil, update.Cell.Field, update.Cell.Current().Register)
		}
		if _, err := side.Strip.ContinueAudit(math.MaxInt32); err != nil {
			t.Error(err)
		}
	})
}
