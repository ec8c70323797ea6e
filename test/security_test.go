package test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

func TestCredentialsRequireTLSAndTokens(t *testing.T) {
	clusterDirectory := filepath.Join(t.TempDir(), "credentials")
	f := startFixture(t, localcluster.Options{CredentialsDirectory: clusterDirectory})
	foreignDirectory := filepath.Join(t.TempDir(), "foreign")
	f.runCommand("credentials", "create", "--topology", f.TopologyPath(), "--output-dir", foreignDirectory).checkSuccess()
	// newConfig combines the authority of one directory with a token of another.
	newConfig := func(authorityDirectory, tokenDirectory, tokenName string) client.Config {
		directory := t.TempDir()
		for _, path := range []string{filepath.Join(authorityDirectory, "ca.crt"), filepath.Join(tokenDirectory, tokenName)} {
			checkNoError(t, os.WriteFile(filepath.Join(directory, filepath.Base(path)), must(os.ReadFile(path))(t), 0o600))
		}
		return client.Config{CredentialsDirectory: directory, Routes: map[string]string{"west": f.Node("n0").ClientAddress()}}
	}
	checkRefused := func(store *client.Client, expected connect.Code) {
		t.Helper()
		_, err := store.Write(f.ctx, "west", newPositionWrite("west-tunnel", "train-7", -1))
		checkCode(t, err, expected)
		if !errors.Is(err, client.ErrRefused) {
			t.Fatalf("error is %v, expected a refusal", err)
		}
	}
	read := &sheafv1.ReadTileRequest{Tile: "west"}
	f.runClientCommand("put", "--credentials", clusterDirectory, "west", "west-tunnel", "position", "train-7", "2000").checkSuccess()

	reader := f.connect(newConfig(clusterDirectory, clusterDirectory, "read.token"))
	checkInteger(t, indexCells(must(reader.ReadTile(f.ctx, read))(t).Cells), "west-tunnel/position/train-7", 2000)
	checkRefused(reader, connect.CodePermissionDenied)

	foreignClient := f.connect(newConfig(clusterDirectory, foreignDirectory, "write.token"))
	_, err := foreignClient.ReadTile(f.ctx, read)
	checkCode(t, err, connect.CodeUnauthenticated)
	checkRefused(foreignClient, connect.CodeUnauthenticated)

	f.runClientCommand("get", "west", "--credentials", foreignDirectory).checkFailure("certificate")
	f.runClientCommand("get", "west").checkFailure("--credentials")
	checkInteger(t, indexCells(f.readAgreed("central", "west-central").Cells), "west-tunnel/position/train-7", 50000)
}
