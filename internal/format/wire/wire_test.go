package wire

import (
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// encoding pairs a sample value with its encoder, whose output is the input of Decode.
type encoding struct {
	sample any
	encode func(value any) []byte
	decode func(input []byte) (any, error)
}

func newEncoding[T any, P interface {
	*T
	Decode([]byte) error
}](sample T, encode func(P) []byte) encoding {
	return encoding{P(&sample), func(value any) []byte { return encode(value.(P)) }, func(input []byte) (any, error) {
		value := P(new(T))
		return value, value.Decode(input)
	}}
}

func encodeBody[P interface{ Append([]byte) []byte }](message P) []byte {
	return message.Append(nil)[1:]
}

func encodeEntry(entry *stored.Entry) []byte {
	frame, _, _ := codec.SplitFrame(entry.AppendFrame(nil))
	return frame
}

func listEncodings() []encoding {
	epoch, retention, data := stored.Epoch{Number: 3, AbortCount: 2}, stored.Retention{Start: 10, RewriteEnd: 300}, []byte("data")
	fence, grant := stored.Fence{Number: 4, Candidate: stored.Process{Node: 5, Nonce: 1 << 60}}, Grant{true, true, true, true, true, true, 99, 2, 120 * time.Millisecond}
	header := stored.Header{
		Epoch: epoch, OwnerEpoch: 2, Revision: 7, BaseLength: 400,
		Members: []stored.Member{{Process: fence.Candidate, DiskID: 3, IsVoter: true, IsHolder: true}, {WasVoter: true}}, Ancestors: []stored.Ancestor{{Epoch: epoch, Length: 350}},
		Branches: []stored.Branch{{Number: 2, Nonce: 1 << 61, BaseLength: 300}},
	}
	ranges, envelope := &Ranges{Depth: 2, Requests: []uint64{17}, Summaries: []RangeSummary{{Prefix: 18}}}, Envelope{Side{8, true}, 3, 4}
	encodeRecord := func(r *stored.Record) []byte { return r.Append(nil) }
	return []encoding{
		newEncoding(Fragment{1, 5000, 4, true, data}, encodeBody),
		newEncoding(FragmentAck{1, FragmentWindow{3, [4]uint64{48, 0, 1, 0}}}, encodeBody),
		newEncoding(Probe{true, false, 99, time.Millisecond, []Footprint{{7, 300, 200, 100}}}, encodeBody),
		newEncoding(ProbeReply{6, grant, 9, time.Hour, time.Minute}, encodeBody),
		newEncoding(Query{7, true, 1 << 62, 4, 5, Resignation{3, 6}, LogRange{10, 400}, time.Hour}, encodeBody),
		newEncoding(Answer{7, true, false, true, false, true, true, true, 9, fence, 2, LogState{header, retention, 500}, time.Millisecond, 6, 7, 8, []topology.NodeID{5, 6}, Comparison{400, 11}, time.Hour, ReplicaMemory{true, false, false, false, true}}, encodeBody),
		newEncoding(Fetch{7, 9, 4, 10, data}, func(m *Fetch) []byte { return m.Append(nil, TypeFetchReply)[1:] }),
		newEncoding(RetainedFetch{7, 9, 1 << 60, true, stored.Span{Start: 10, End: 300}, 20, &header}, encodeBody),
		newEncoding(RetainedReply{7, 9, true, 5, stored.Span{Start: 10, End: 300}, time.Minute, data}, encodeBody),
		newEncoding(Append{7, true, false, true, true, true, true, header, 99, retention, 7, 380, 400, data}, encodeBody),
		newEncoding(AppendAck{7, false, true, true, false, true, true, true, epoch, 404, grant, ReplicaMemory{false, true, true, true, true}}, encodeBody),
		newEncoding(StateRequest{7, 9}, encodeBody),
		newEncoding(StateConflict{7, true, false, true}, encodeBody),
		newEncoding(RecreationRequest{3, 5, 7}, encodeBody),
		newEncoding(CreationQuery{7, 8, 9, string(data)}, encodeBody),
		newEncoding(CreationAnswer{7, 9, true, false, 6, 11}, encodeBody),
		newEncoding(Report{1, 2, 3, 4, 5, 650_000, HealthFullDisk, []TileReport{{7, 3, 2, 900, 5, time.Second, 8, 9, 10, 11, []VoterReport{{6, true}}, TileMemory{14, 15, true, []topology.NodeID{16}}, []VoterGroup{{19, 20}}}}, true, true, true, true, 12, []topology.NodeID{13}, 6, NodeMemory{18, 17}, NodeDisk{21, 22, 23, 24}, []RelayedPath{{25, 26}}}, func(m *Report) []byte { return m.Append(nil, TypeReport)[1:] }),
		newEncoding(HealthQuery{true, false, true, 7, 9}, func(m *HealthQuery) []byte { return m.Append(nil)[1:] }),
		newEncoding(HealthAnswer{true, false, 7, 9, 30, 4, time.Millisecond}, func(m *HealthAnswer) []byte { return m.Append(nil)[1:] }),
		newEncoding(MinEpoch{7, 9, 3, true}, func(m *MinEpoch) []byte { return m.Append(nil, TypeMinEpochAnswer)[1:] }),
		newEncoding(Owner{7, 5, 3}, func(m *Owner) []byte { return m.Append(nil, TypeLocate)[1:] }),
		newEncoding(Exchange{envelope, true, true, true, false, true, true, true, false, true, true, true, true, false, true, 4, 3, 1 << 42, cell.Digest{High: 1, Low: 2}, 4, 2, 900, 2.5, time.Second, time.Millisecond, ranges, []Bound{{1, 2, 3, 4, 1, 0, 0, true, true, true, false, false, true}, {5, 6, 7, 8, 4, 3, 9, false, true, false, true, true, false}}, data[:2], []uint64{3, 4}, data}, encodeBody),
		newEncoding(Renewal{time.Second, 7, []RenewalEntry{{envelope, 1 << 42}, {envelope, 3}}}, encodeBody),
		newEncoding(RenewalReply{7, 5, true}, encodeBody),
		newEncoding(WriteNotice{envelope, 2}, encodeBody),
		newEncoding(Confirmation{envelope, 9}, func(m *Confirmation) []byte { return m.Append(nil, TypeConfirmationReply)[1:] }),
		newEncoding(Mismatch{envelope, true}, encodeBody),
		newEncoding(Broadcast{BroadcastID{1, 2, 3, 4}, BroadcastMerged, 5, data[:2], 6, 7, data}, func(m *Broadcast) []byte { return m.Append(nil, TypeBroadcast)[1:] }),
		newEncoding(stored.Record{Type: stored.RecordWrite, Time: 1 << 50, Writer: "token", Producer: "gateway", Receipts: []stored.Receipt{{Sequence: 1, Digest: 2, Results: "results"}}, Cells: data}, encodeRecord),
		newEncoding(stored.Record{Type: stored.RecordChangeLease, Time: 9, Lease: stored.ChangeLease{LogID: 3, IsActive: true, Start: 4}}, encodeRecord),
		newEncoding(stored.Record{Type: stored.RecordExpiries, Time: 9, Expiries: []stored.Expiry{{Strip: 3, Key: "field", Timestamp: 4}}}, encodeRecord),
		newEncoding(stored.Entry{Type: stored.EntryRetainData, Tile: 5, Span: stored.Span{Start: 10, End: 30}, Offset: 20, Data: data}, encodeEntry),
		newEncoding(stored.Record{Type: stored.RecordSeal, Strip: 9}, encodeRecord),
		newEncoding(stored.Entry{Type: stored.EntryInstall, Tile: 5, Header: header, Retention: retention, Offset: 20, Data: data}, encodeEntry),
		newEncoding(stored.Entry{Type: stored.EntryInstall, Tile: 5, Header: header, Retention: retention, Offset: 20, StagedLength: 300, Data: data}, encodeEntry),
		newEncoding(stored.Entry{Type: stored.EntryStage, Tile: 5, Offset: 20, StagedLength: 300, Data: data}, encodeEntry),
		newEncoding(stored.Entry{Type: stored.EntryAppend, Tile: 5, Offset: 20, CommitEnd: 10, Data: data}, encodeEntry),
		newEncoding(stored.Entry{Type: stored.EntryFence, Tile: 5, Fence: fence}, encodeEntry),
	}
}

func checkRoundTrip(t *testing.T, c encoding, expected any) {
	t.Helper()
	actual, err := c.decode(c.encode(expected))
	if difference := cmp.Diff(expected, actual, cmpopts.EquateEmpty()); err != nil || difference != "" {
		t.Errorf("%T: error %v, difference (-expected +actual):\n%s", expected, err, difference)
	}
}

func TestEncodingsRoundTrip(t *testing.T) {
	for _, c := range listEncodings() {
		checkRoundTrip(t, c, c.sample)
	}
}

func FuzzDecode(f *testing.F) {
	encodings := listEncodings()
	for index, c := range encodings {
		f.Add(uint8(index), c.encode(c.sample))
	}
	f.Fuzz(func(t *testing.T, index uint8, input []byte) {
		c := encodings[int(index)%len(encodings)]
		if value, err := c.decode(input); err == nil {
			checkRoundTrip(t, c, value)
		}
	})
}
