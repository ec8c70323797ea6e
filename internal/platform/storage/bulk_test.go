package storage

import (
	"bytes"
	"crypto/rand"
	"testing"
	"testing/synctest"
	"time"
)

// recordingFile keeps what is written at its end, and calls onWrite with the length.
type recordingFile struct {
	File
	content                       []byte
	syncedBytes, maxUnsyncedBytes int
	onWrite                       func(byteCount int)
}

func (f *recordingFile) WriteAt(data []byte, offset int64) (int, error) {
	f.content = append(f.content[:offset], data...)
	f.maxUnsyncedBytes = max(f.maxUnsyncedBytes, len(f.content)-f.syncedBytes)
	f.onWrite(len(data))
	return len(data), nil
}

func (f *recordingFile) Sync() error {
	f.syncedBytes = len(f.content)
	return nil
}

func TestBulkWritesPauseOnlyBesideASlowLog(t *testing.T) {
	const stepCount = 9
	content := make([]byte, stepCount*bulkStepBytes)
	rand.Read(content)
	for _, test := range []struct {
		// appendedShare is the growth of the log for each byte of the file.
		appendedShare         float64
		expectedDuration      time.Duration
		expectedUnsyncedBytes int
	}{
		{0, 0, bulkSyncBytes}, {0.5 / minBulkLead, (stepCount - 1) * bulkPause, bulkStepBytes}, {1.5 / minBulkLead, 0, bulkSyncBytes},
	} {
		synctest.Test(t, func(t *testing.T) {
			store, startTime := new(Store), time.Now()
			file := &recordingFile{onWrite: func(byteCount int) { store.appendedBytes.Add(uint64(test.appendedShare * float64(byteCount))) }}
			writer := store.newBulkWriter(file)
			for _, part := range [][]byte{content[:1000], content[1000:]} {
				if count, err := writer.Write(part); count != len(part) || err != nil {
					t.Fatalf("Write returned %d and %v, expected %d", count, err, len(part))
				}
			}
			if duration := time.Since(startTime); duration != test.expectedDuration || file.maxUnsyncedBytes != test.expectedUnsyncedBytes {
				t.Errorf("with %+v, the file took %v and had %d unsynced bytes", test, duration, file.maxUnsyncedBytes)
			}
			if !bytes.Equal(file.content, content) {
				t.Errorf("with %+v, the file differs from what was written", test)
			}
		})
	}
}
