package main

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
)

func TestCursorsAreNotSavedUnlessTheOutputIsSynced(t *testing.T) {
	directory := t.TempDir()
	output, err := os.Create(filepath.Join(directory, "changes.jsonl"))
	if err != nil {
		t.Fatal(err)
	}
	cursors := cursorFile{path: filepath.Join(directory, "cursors.json"), output: findRegularFile(output)}
	if err := cursors.load(new(sheafv1.StreamChangesRequest)); err != nil {
		t.Fatal(err)
	}
	output.Close() // Each further sync fails.
	response := &sheafv1.StreamChangesResponse{TileCount: 1, Tiles: []*sheafv1.TileChanges{{Tile: "west", Cursor: []byte("cursor")}}}
	if err := cursors.advance(response); err == nil {
		t.Error("advance has succeeded, expected the error of the output's sync")
	}
	_ = cursors.save() // The command repeats this at its exit.
	if content, err := os.ReadFile(cursors.path); err != nil || strings.Contains(string(content), "west") {
		t.Errorf("the cursor file is %q with error %v, expected no cursor", content, err)
	}
}

func TestCursorOfARemovedTileIsKeptOnlyIfTheTileIsNamed(t *testing.T) {
	for _, tiles := range [][]string{nil, {"depot"}} {
		cursors := cursorFile{path: filepath.Join(t.TempDir(), "cursors.json")}
		err := errors.Join(
			cursors.load(&sheafv1.StreamChangesRequest{Tiles: tiles}),
			cursors.advance(&sheafv1.StreamChangesResponse{Tiles: []*sheafv1.TileChanges{{Tile: "", Cursor: []byte("scope")}}}),
			cursors.advance(&sheafv1.StreamChangesResponse{Tiles: []*sheafv1.TileChanges{{Tile: "depot", Cursor: []byte("cursor")}}}),
			cursors.advance(&sheafv1.StreamChangesResponse{Tiles: []*sheafv1.TileChanges{{Tile: "depot", Gap: sheafv1.Gap_GAP_TILE_REMOVED}}}),
			cursors.save())
		resumed := &sheafv1.StreamChangesRequest{Tiles: tiles, FromNow: true}
		if err := errors.Join(err, (&cursorFile{path: cursors.path}).load(resumed)); err != nil {
			t.Fatal(err)
		}
		if isResumed := string(resumed.Cursors["depot"]) == "cursor" && !resumed.FromNow; isResumed != (tiles != nil) {
			t.Errorf("the next request for the tiles %q is {%v}, expected the cursor only for a named tile", tiles, resumed)
		}
		err = (&cursorFile{path: cursors.path}).load(&sheafv1.StreamChangesRequest{Tiles: []string{"west"}})
		if tiles != nil && (err == nil || !strings.Contains(err.Error(), "--drop-cursor depot")) {
			t.Errorf("a request without that tile has the error %v, expected the advice to drop its cursor", err)
		}
	}
}

// K590: below cluster version 7, no cursor under the empty name follows the removal.
func TestLastCursorOutlastsItsTileUntilAnotherArrives(t *testing.T) {
	cursors := cursorFile{path: filepath.Join(t.TempDir(), "cursors.json")}
	if err := cursors.load(new(sheafv1.StreamChangesRequest)); err != nil {
		t.Fatal(err)
	}
	for _, part := range []*sheafv1.TileChanges{
		{Tile: "depot", Cursor: []byte("first")},
		{Tile: "depot", Gap: sheafv1.Gap_GAP_TILE_REMOVED},
		{Tile: "depot", Cursor: []byte("second")},
		{Tile: "depot", Gap: sheafv1.Gap_GAP_TILE_REMOVED},
		{Tile: "yard", Cursor: []byte("third")},
	} {
		resumed := &sheafv1.StreamChangesRequest{FromNow: true}
		err := errors.Join(cursors.advance(&sheafv1.StreamChangesResponse{Tiles: []*sheafv1.TileChanges{part}}), cursors.save(),
			(&cursorFile{path: cursors.path}).load(resumed))
		if err != nil || resumed.FromNow || len(resumed.Cursors) != 1 || resumed.Cursors[part.Tile] == nil {
			t.Errorf("after {%v} the next request is {%v} with error %v, expected only a cursor of that tile", part, resumed, err)
		}
	}
}
