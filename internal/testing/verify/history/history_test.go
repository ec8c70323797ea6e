package history

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
)

// readCount records fill several of the reader's batches.
const readCount = 30000

func encodeTestHistory(t *testing.T) []byte {
	t.Helper()
	var encoded bytes.Buffer
	writer, err := NewWriter(&encoded, &Header{Seed: 7, Topology: &model.File{}})
	if err != nil {
		t.Fatal(err)
	}
	writer.Append(&Record{Kind: KindWrite, Node: "n0", NeverForward: true, Owner: "n1", Epoch: 9, Failure: &Failure{Code: connect.CodeAborted, Refused: true}})
	for index := range uint64(readCount) {
		writer.Append(&Record{Kind: KindReadOverlap, Start: writer.Now(), Response: &sheafv1.ReadOverlapResponse{Version: index}})
	}
	writer.AppendEvent(Event{Phase: PhaseComplete})
	if err := writer.Close(); err != nil {
		t.Fatal(err)
	}
	return encoded.Bytes()
}

func scanBytes(t *testing.T, content []byte, kinds ...Kind) ([]*Record, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "history")
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	file, err := Open(path)
	if err != nil {
		return nil, err
	}
	var records []*Record
	err = file.Scan(func(record *Record) { records = append(records, record) }, kinds...)
	return records, err
}

func TestRecordKeepsItsRoute(t *testing.T) {
	records, err := scanBytes(t, encodeTestHistory(t), KindWrite)
	if err != nil || len(records) != 1 {
		t.Fatalf("scanned %d records with error %v, expected 1", len(records), err)
	}
	if actual := records[0]; actual.Node != "n0" || !actual.NeverForward || actual.Owner != "n1" || actual.Epoch != 9 {
		t.Errorf("the record is %+v, expected node n0, never forwarded, and owner n1 in epoch 9", actual)
	}
}

func TestScanKeepsOrder(t *testing.T) {
	records, err := scanBytes(t, encodeTestHistory(t), KindReadOverlap)
	if err != nil || len(records) != readCount {
		t.Fatalf("scanned %d records with error %v, expected %d", len(records), err, readCount)
	}
	var previousEnd time.Duration
	for index, record := range records {
		if version := record.Response.(*sheafv1.ReadOverlapResponse).GetVersion(); version != uint64(index) || record.End < max(previousEnd, record.Start) {
			t.Fatalf("record %d has version %d and ends at %v, after one that ends at %v", index, version, record.End, previousEnd)
		}
		previousEnd = record.End
	}
}

func TestScanKeepsFailuresAndEvents(t *testing.T) {
	records, err := scanBytes(t, encodeTestHistory(t), KindWrite, KindEvent)
	if err != nil || len(records) != 2 {
		t.Fatalf("scanned %d records with error %v, expected 2", len(records), err)
	}
	if expected := (Failure{Code: connect.CodeAborted, Refused: true}); *records[0].Failure != expected || records[0].Node != "n0" {
		t.Errorf("the write at node %q has failure %+v, expected n0 and %+v", records[0].Node, records[0].Failure, expected)
	}
	if records[1].Event.Phase != PhaseComplete {
		t.Errorf("the event is %+v, expected phase %q", records[1].Event, PhaseComplete)
	}
}

func TestDamagedFileIsAnError(t *testing.T) {
	content := encodeTestHistory(t)
	if _, err := scanBytes(t, content[:len(content)*3/4]); err == nil {
		t.Error("a truncated history was scanned with no error")
	}
	if _, err := scanBytes(t, []byte("{}")); err == nil || !strings.Contains(err.Error(), "not a history") {
		t.Errorf("a JSON file gave error %v, expected one that says it is not a history", err)
	}
}
