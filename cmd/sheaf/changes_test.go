package main

import (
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
