package daemon

import (
	"log/slog"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

func TestCreatorServesAfterACrashBeforeItsRecord(t *testing.T) {
	// K244: the record of the cluster that --abandon had given up isolated the node.
	for _, abandonedOrigin := range []uint64{0, 10} {
		stored := &topology.Local{Self: &topology.Peer{Name: "n0", PeerAddress: recordedAddress}}
		stored.Origin = 11
		guard := &identityGuard{logger: slog.New(slog.DiscardHandler), file: stored, records: recordStore{directory: t.TempDir()}}
		recordOrigin(t, guard.records, abandonedOrigin)
		guard.recordFirstState(stored.Origin)
		if guard.checkDirectory(stored); guard.getIsolationReason() != "" {
			t.Errorf("after the cluster %d, the node is isolated with the reason %q, expected it to serve", abandonedOrigin, guard.getIsolationReason())
		}
	}
}
