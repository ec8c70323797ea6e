package daemon

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/storage"
)

func TestEmptyNodeWaitsForSpaceUntilItIsStopped(t *testing.T) {
	openOnFullDisk := func(ctx context.Context) (*storage.Store, error) {
		local := &topology.Local{ClusterID: "city", Self: &topology.Peer{Name: "n0"}}
		config := Config{DataDirectory: t.TempDir(), Node: node.Config{Topology: local, Logger: slog.New(slog.DiscardHandler)}}
		// The first attempt gets ENOSPC, and removes the link.
		if err := os.Symlink("/dev/full", filepath.Join(config.DataDirectory, "manifest.tmp")); err != nil {
			t.Fatal(err)
		}
		store, _, err := openStore(ctx, config, nil)
		return store, err
	}
	stopped, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := openOnFullDisk(stopped); !errors.Is(err, storage.ErrDiskFull) {
		t.Errorf("a stopped node has the error %v, expected ErrDiskFull", err)
	}
	store, err := openOnFullDisk(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if err := store.Close(); err != nil {
		t.Error(err)
	}
}
