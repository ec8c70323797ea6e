package daemon

import (
	"log/slog"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

func TestCreatorServesAfterACrashBeforeItsRecord(t *testing.T) {
	stored := &topology.Local{Self: &topology.Peer{Name: "n0", PeerAddress: recordedAddress}}
	stored.Origin = 11
	guard := &identityGuard{logger: slog.New(slog.DiscardHandler), file: stored, records: recordStore{directory: t.TempDir()}}
	guard.recordCreation(stored.Origin)
	if guard.checkDirectory(stored); guard.getIsolationReason() != "" {
		t.Errorf("the node is isolated with the reason %q, expected it to serve", guard.getIsolationReason())
	}
}
