package generation_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/generation"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/clustertest"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

func loadCandidate(t testing.TB, tileCount int, change func(*topology.File)) *generation.Candidate {
	t.Helper()
	file, err := generate.Generate(generate.Options{TileCount: tileCount})
	clustertest.RequireNoError(t, err)
	change(file)
	path := filepath.Join(t.TempDir(), "topology.json")
	clustertest.RequireNoError(t, localcluster.WriteTopology(path, file))
	candidate, err := generation.LoadCandidate(path)
	clustertest.RequireNoError(t, err)
	return candidate
}

func loadGeneration(t *testing.T, number uint64) *generation.Candidate {
	t.Helper()
	return loadCandidate(t, 6, func(file *topology.File) { file.Generation = number })
}

func TestOnlyTheHighestStoredGenerationOfAMachineCounts(t *testing.T) {
	parent := t.TempDir()
	for name, candidate := range map[string]*generation.Candidate{
		"current": loadGeneration(t, 5),
		"moved":   loadCandidate(t, 6, func(file *topology.File) { file.Tiles[0].Node = "n3" }),
	} {
		clustertest.RequireNoError(t, os.Mkdir(filepath.Join(parent, name), 0o700))
		clustertest.RequireNoError(t, candidate.Compress().Store(filepath.Join(parent, name)))
	}
	clustertest.RequireNoError(t, loadGeneration(t, 5).CheckAgainstLatest(parent))
	clustertest.RequireNoError(t, loadGeneration(t, 7).CheckAgainstLatest(parent))
	if err := loadGeneration(t, 4).CheckAgainstLatest(parent); err == nil || !strings.Contains(err.Error(), "expected more than 5") {
		t.Errorf("generation 4 gave %v, expected a refusal", err)
	}
}

func TestDamagedCopyIsReportedAsUnreadable(t *testing.T) {
	directory, candidate := t.TempDir(), loadGeneration(t, 1)
	compressed := candidate.Compress()
	clustertest.RequireNoError(t, compressed.Store(directory))
	if isStored, err := candidate.CheckAgainstStored(directory); !isStored || err != nil {
		t.Fatalf("an intact copy gave %t and %v", isStored, err)
	}
	compressed[len(compressed)/2] ^= 1
	for _, damaged := range []generation.Compressed{compressed, compressed[:5], nil} {
		clustertest.RequireNoError(t, damaged.Store(directory))
		if _, err := candidate.CheckAgainstStored(directory); !errors.Is(err, generation.ErrUnreadable) {
			t.Errorf("a damaged copy of %d bytes gave %v, expected ErrUnreadable", len(damaged), err)
		}
	}
}

// BenchmarkCheckCity measures what the check adds to the start of a node of the 2,000-tile city.
func BenchmarkCheckCity(b *testing.B) {
	directory, first := b.TempDir(), loadCandidate(b, 2000, func(*topology.File) {})
	b.Run("compress", func(b *testing.B) {
		for b.Loop() {
			b.ReportMetric(float64(len(first.Compress())), "stored-bytes")
		}
	})
	clustertest.RequireNoError(b, first.Compress().Store(directory))
	for name, candidate := range map[string]*generation.Candidate{
		"unchanged": first, "next": loadCandidate(b, 2000, func(file *topology.File) { file.Generation++ }),
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, err := candidate.CheckAgainstStored(directory)
				clustertest.RequireNoError(b, err)
			}
		})
	}
}
