package server

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

// applyEditsOfFirstGeneration returns the warnings of the response.
func (n *testNode) applyEditsOfFirstGeneration(t *testing.T, first []byte, generation uint64, edits ...func(*topology.File)) (warnings []string, _ error) {
	return n.applyEdits(t, &sheafv1.ApplyTopologyRequest{File: first, DeleteData: true}, generation, edits...)
}

// applyEdits sends request with an edit of its file.
func (n *testNode) applyEdits(t *testing.T, request *sheafv1.ApplyTopologyRequest, generation uint64, edits ...func(*topology.File)) (warnings []string, _ error) {
	file, err := topology.Parse(request.File)
	if err != nil {
		return nil, err
	}
	file.Generation = generation
	for _, edit := range edits {
		edit(file)
	}
	var text bytes.Buffer
	if err := file.WriteWithBase(&text); err != nil {
		return nil, err
	}
	request.File = text.Bytes()
	stream, err := n.client.ApplyTopology(t.Context(), request)
	if err != nil {
		return nil, err
	}
	for stream.Receive() {
		warnings = append(warnings, stream.Msg().Difference.GetWarnings()...)
	}
	return warnings, errors.Join(stream.Err(), stream.Close())
}

func startWithFirstGeneration(t *testing.T) (entry *testNode, first []byte) {
	entry = startCluster(t).west
	return entry, entry.getFirstGeneration(t)
}

func (n *testNode) getFirstGeneration(t *testing.T) []byte {
	n.waitForClusterState(t)
	response, err := n.client.GetTopologyFile(t.Context(), &sheafv1.GetTopologyFileRequest{})
	requireNoError(t, err)
	return response.File
}

func labelTile(index int) func(*topology.File) {
	return func(file *topology.File) { file.Tiles[index].Labels = map[string]string{"zone": "1"} }
}

func requireRebaseAdvice(t *testing.T, err error) {
	t.Helper()
	if connect.CodeOf(err) != connect.CodeFailedPrecondition || !strings.Contains(err.Error(), rebaseAdvice) {
		t.Fatalf("error %v, expected a refusal that explains how to edit the live topology", err)
	}
}

func requireReversalWarning(t *testing.T, warnings []string, expected string) {
	t.Helper()
	if !slices.ContainsFunc(warnings, func(warning string) bool {
		return strings.Contains(warning, "reverts or replaces a change of "+expected)
	}) {
		t.Errorf("the warnings are %q, expected one about a change of %s", warnings, expected)
	}
}

func TestRaisingTheNumberOfAConflictingFileDoesNotRevertTheOther(t *testing.T) {
	for name, firstEdit := range map[string]func(*topology.File){"changed value": labelTile(0), "addition": addWestStrip("yard")} {
		t.Run(name, func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				entry, first := startWithFirstGeneration(t)
				_, err := entry.applyEditsOfFirstGeneration(t, first, 2, firstEdit)
				requireNoError(t, err)
				for _, generation := range []uint64{2, 3} {
					warnings, err := entry.applyEditsOfFirstGeneration(t, first, generation, labelTile(1))
					requireRebaseAdvice(t, err)
					requireReversalWarning(t, warnings, "generation 2: tile")
				}
				warnings, err := entry.applyEditsOfFirstGeneration(t, first, 3, firstEdit, labelTile(1))
				if err != nil || slices.ContainsFunc(warnings, func(warning string) bool { return strings.Contains(warning, "reverts") }) {
					t.Fatalf("the file with both edits gave the warnings %q and error %v, expected neither", warnings, err)
				}

				// A file that only reverts may be an edit of generation 1 too.
				_, err = entry.applyEditsOfFirstGeneration(t, first, 2, firstEdit)
				requireRebaseAdvice(t, err)
				warnings, err = entry.applyEditsOfFirstGeneration(t, first, 4, firstEdit)
				requireRebaseAdvice(t, err)
				requireReversalWarning(t, warnings, "generation 3: tile")
				_, err = entry.applyEditsOfFirstGeneration(t, first, 4, setBaseGeneration(3), firstEdit)
				requireNoError(t, err)
			})
		})
	}
}

func TestOutdatedFileIsRefusedWithoutAnEarlierConflict(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		entry, first := startWithFirstGeneration(t)
		_, err := entry.applyEditsOfFirstGeneration(t, first, 2, labelTile(0), addWestStrip("yard"))
		requireNoError(t, err)
		_, err = entry.applyEditsOfFirstGeneration(t, first, 3, labelTile(1))
		requireRebaseAdvice(t, err)
	})
}

func TestPartialReversalNeedsAConfirmation(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		entry, first := startWithFirstGeneration(t)
		_, err := entry.applyEditsOfFirstGeneration(t, first, 2, labelTile(0), labelTile(2))
		requireNoError(t, err)
		// This edit of the live generation only lacks the new number, which is no conflict.
		if _, err = entry.applyEditsOfFirstGeneration(t, first, 2, labelTile(0), labelTile(1), labelTile(2)); err == nil || strings.Contains(err.Error(), rebaseAdvice) {
			t.Fatalf("error %v, expected only a refusal of the number", err)
		}
		_, err = entry.applyEditsOfFirstGeneration(t, first, 3, labelTile(2))
		requireRebaseAdvice(t, err)
		_, err = entry.applyEditsOfFirstGeneration(t, first, 3, labelTile(1), labelTile(2))
		requireRebaseAdvice(t, err)
		warnings, err := entry.applyEdits(t, &sheafv1.ApplyTopologyRequest{File: first, Revert: true}, 3, labelTile(1), labelTile(2))
		requireNoError(t, err)
		requireReversalWarning(t, warnings, "generation 2: tile")
	})
}

func setBaseGeneration(generation uint64) func(*topology.File) {
	return func(file *topology.File) { file.BaseGeneration = generation }
}

func TestBaseGenerationDecidesWhetherAFileIsOutdated(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		entry, first := startWithFirstGeneration(t)
		_, err := entry.applyEditsOfFirstGeneration(t, first, 2, labelTile(0))
		requireNoError(t, err)
		_, err = entry.applyEditsOfFirstGeneration(t, first, 3, labelTile(0), labelTile(1), labelTile(2))
		requireNoError(t, err)
		// This file keeps all changes of generation 3, and lacks that of generation 2.
		_, err = entry.applyEditsOfFirstGeneration(t, first, 4, setBaseGeneration(1), labelTile(1), labelTile(2))
		requireRebaseAdvice(t, err)
		for range 2 {
			_, err = entry.applyEditsOfFirstGeneration(t, first, 4, setBaseGeneration(3), labelTile(1))
			requireNoError(t, err)
		}
	})
}

func TestBaseOfADiscardedHistoryIsRefused(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		entry, first := startWithFirstGeneration(t)
		discarded, err := topology.Parse(first)
		requireNoError(t, err)
		discarded.Generation = 2
		labelTile(0)(discarded)
		var text bytes.Buffer
		requireNoError(t, discarded.Write(&text))
		outdated := []byte(topology.InsertBase(text.Bytes(), 2))
		for generation := uint64(2); generation <= 3; generation++ {
			_, err = entry.applyEditsOfFirstGeneration(t, []byte(topology.InsertBase(first, 1)), generation, addWestStrip("yard"))
			requireNoError(t, err)
			_, err = entry.applyEditsOfFirstGeneration(t, outdated, 4, labelTile(1))
			requireRebaseAdvice(t, err)
		}
		// The second command only repeats the first.
		for _, isConfirmed := range []bool{true, false} {
			_, err = entry.applyEdits(t, &sheafv1.ApplyTopologyRequest{File: outdated, DeleteData: true, Revert: isConfirmed}, 4, labelTile(1))
			requireNoError(t, err)
		}
	})
}

func TestFileThatLacksAnEntryOfTheLastChangeIsRefused(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		entry, first := startWithFirstGeneration(t)
		addField := func(unit float64) func(*topology.File) {
			return func(file *topology.File) {
				file.Fields = append(file.Fields, topology.FieldSpec{Name: "added", Type: "number", ResidualUnit: &unit})
			}
		}
		for generation := uint64(2); generation <= 3; generation++ {
			_, err := entry.applyEditsOfFirstGeneration(t, first, generation, setBaseGeneration(generation-1), addField(float64(generation)))
			requireNoError(t, err)
		}
		for _, generation := range []uint64{2, 4} {
			_, err := entry.applyEditsOfFirstGeneration(t, first, generation, labelTile(0))
			requireRebaseAdvice(t, err)
		}
	})
}

func TestOneOfTwoSimultaneousFilesIsApplied(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		entry, first := startWithFirstGeneration(t)
		var errs [2]error
		var operators sync.WaitGroup
		for index := range errs {
			operators.Go(func() { _, errs[index] = entry.applyEditsOfFirstGeneration(t, first, 2, labelTile(index)) })
		}
		operators.Wait()
		appliedIndex := slices.Index(errs[:], nil)
		if appliedIndex < 0 {
			t.Fatalf("the errors are %v, expected one file to be applied", errs)
		}
		requireRebaseAdvice(t, errs[1-appliedIndex])
		t.Log(errs[1-appliedIndex])
		_, err := entry.applyEditsOfFirstGeneration(t, first, 3, labelTile(1-appliedIndex))
		requireRebaseAdvice(t, err)
	})
}

func TestFileThatLacksAnEarlierGenerationIsRefused(t *testing.T) {
	type edits = []func(*topology.File)
	setZone := func(zone string) func(*topology.File) {
		return func(file *topology.File) { file.Tiles[0].Labels = map[string]string{"zone": zone} }
	}
	yard := addWestStrip("yard")
	for name, test := range map[string]struct {
		generations    []edits
		outdated       edits
		revertedChange string
	}{
		"last change is a rollback": {[]edits{{yard}, {yard, labelTile(1)}, {yard}}, edits{labelTile(2)}, "generation 2: tile"},
		"last change is empty":      {[]edits{{yard}, {yard}}, edits{labelTile(2)}, "generation 2: tile"},
		"value has changed twice":   {[]edits{{setZone("a to b")}, {setZone("b to c")}}, edits{labelTile(2)}, "generation 3: tile"},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				entry, first := startWithFirstGeneration(t)
				for index, steps := range test.generations {
					_, err := entry.applyEditsOfFirstGeneration(t, first, uint64(2+index), append(steps, setBaseGeneration(uint64(1+index)))...)
					requireNoError(t, err)
				}
				warnings, err := entry.applyEditsOfFirstGeneration(t, first, 9, test.outdated...)
				requireRebaseAdvice(t, err)
				requireReversalWarning(t, warnings, test.revertedChange)
				_, err = entry.applyEdits(t, &sheafv1.ApplyTopologyRequest{File: first, DeleteData: true, Revert: true}, 9, test.outdated...)
				requireNoError(t, err)
			})
		})
	}
}

func TestOldBaseIsAcceptedOnlyWithEveryLaterChange(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		entry, first := startWithFirstGeneration(t)
		edits := []func(*topology.File){setBaseGeneration(1)}
		swapNodes := func(file *topology.File) {
			file.Tiles[0].Node, file.Tiles[1].Node = file.Tiles[1].Node, file.Tiles[0].Node
		}
		for _, edit := range []func(*topology.File){labelTile(0), swapNodes, labelTile(1)} {
			edits = append(edits, edit)
			_, err := entry.applyEditsOfFirstGeneration(t, first, uint64(len(edits)), edits...)
			requireNoError(t, err)
		}
		replaceLabel := func(file *topology.File) { file.Tiles[0].Labels = map[string]string{"zone": "2"} }
		for _, outdated := range [][]func(*topology.File){
			{labelTile(0), labelTile(1)},
			{replaceLabel, swapNodes, labelTile(1)},
			{labelTile(0)}, // Its only effective change is that of a rollback.
			{labelTile(0), swapNodes},
		} {
			_, err := entry.applyEditsOfFirstGeneration(t, first, 5, append(outdated, setBaseGeneration(1))...)
			requireRebaseAdvice(t, err)
		}
		_, err := entry.applyEditsOfFirstGeneration(t, first, 5, edits[1:3]...)
		requireRebaseAdvice(t, err)
		_, err = entry.applyEditsOfFirstGeneration(t, first, 5, edits[1], edits[2], setBaseGeneration(4))
		requireNoError(t, err)
	})
}

// The second operator has made the edit of generation 3 too, in a file that lacks generation 2.
func TestFileThatKeepsTheLastChangeAndLacksAnEarlierOneIsRefused(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		entry, first := startWithFirstGeneration(t)
		_, err := entry.applyEditsOfFirstGeneration(t, first, 2, addWestStrip("yard"))
		requireNoError(t, err)
		_, err = entry.applyEditsOfFirstGeneration(t, first, 3, addWestStrip("yard"), labelTile(1))
		requireNoError(t, err)
		for _, edits := range [][]func(*topology.File){{labelTile(1)}, {labelTile(1), labelTile(2)}, {labelTile(2)}} {
			warnings, err := entry.applyEditsOfFirstGeneration(t, first, 4, edits...)
			requireRebaseAdvice(t, err)
			requireReversalWarning(t, warnings, "generation 2: tile")
		}
	})
}

func removeTile(name string) func(*topology.File) {
	return func(file *topology.File) {
		file.Tiles = slices.DeleteFunc(file.Tiles, func(tile topology.TileSpec) bool { return tile.Name == name })
		file.Overlaps = slices.DeleteFunc(file.Overlaps, func(overlap topology.OverlapSpec) bool { return slices.Contains(overlap.Tiles, name) })
	}
}

func TestRemovingATileConflictsWithItsLaterOverlapsOnly(t *testing.T) {
	addOverlap := func(file *topology.File) {
		file.Overlaps = append(file.Overlaps, topology.OverlapSpec{Name: "added", Tiles: []string{"central", "east"}, Strips: []topology.StripSpec{{Name: "added"}}})
	}
	for name, firstEdit := range map[string]func(*topology.File){"removed neighbour": removeTile("east"), "added overlap": addOverlap} {
		for base := range uint64(2) {
			t.Run(fmt.Sprint(name, ", base ", base), func(t *testing.T) {
				memnet.RunOnFakeClock(t, func(t *testing.T) {
					entry, first := startWithFirstGeneration(t)
					_, err := entry.applyEditsOfFirstGeneration(t, first, 2, firstEdit)
					requireNoError(t, err)
					_, err = entry.applyEdits(t, &sheafv1.ApplyTopologyRequest{File: first, DeleteData: true, DryRun: true}, 3, setBaseGeneration(base), firstEdit, removeTile("central"))
					if name == "added overlap" {
						// An operator who has never seen the overlap submits the same file.
						requireRebaseAdvice(t, err)
					} else {
						requireNoError(t, err)
					}
					_, err = entry.applyEditsOfFirstGeneration(t, first, 3, setBaseGeneration(base), removeTile("west"))
					requireRebaseAdvice(t, err)
				})
			})
		}
	}
}

func TestOutdatedRemovalOfATileDoesNotDeleteAStripOfOtherTiles(t *testing.T) {
	addStrip := func(file *topology.File) {
		for index := range file.Overlaps {
			file.Overlaps[index].Strips = append(file.Overlaps[index].Strips, topology.StripSpec{Name: "added"})
		}
	}
	for base := range uint64(2) {
		t.Run(fmt.Sprint("base ", base), func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				entry, first := startWithFirstGeneration(t)
				_, err := entry.applyEditsOfFirstGeneration(t, first, 2, addStrip)
				requireNoError(t, err)
				_, err = entry.applyEditsOfFirstGeneration(t, first, 3, setBaseGeneration(base), removeTile("west"))
				requireRebaseAdvice(t, err)
			})
		})
	}
}
