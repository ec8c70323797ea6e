package storage_test

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/platform/storage"
	"github.com/sarnhold-transit/sheafstore/internal/platform/storage/memdisk"
)

func TestMarkerChangeSurvivesPowerLoss(t *testing.T) {
	for seed := range uint64(20) {
		disk, random, previous := memdisk.New(), rand.New(rand.NewPCG(seed, 0)), storage.MarkerNone
		for _, next := range []storage.Marker{storage.MarkerRemoved, storage.MakeReaddedMarker(3), storage.MarkerRemoved, storage.MarkerRemoved, storage.MarkerNone} {
			if err := storage.ReplaceMarker(disk, previous, next); err != nil {
				t.Fatal(err)
			}
			disk.LosePower(random)
			if names, err := disk.List(); err != nil || strings.Join(names, " ") != string(next) {
				t.Fatalf("seed %d: the files are %q and the error is %v, expected only the marker %q", seed, names, err, next)
			}
			previous = next
		}
	}
}
