package server

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

// startDelayedCall sends the headers and the first byte of body. finish sends the rest, and returns the response's body.
func startDelayedCall(t *testing.T, httpClient *http.Client, url, bearer, body string, isStream bool) (finish func() string) {
	contentType := "application/json"
	if isStream {
		contentType, body = "application/connect+json", string([]byte{0, 0, 0, 0, byte(len(body))})+body
	}
	ctx, cancel := context.WithCancel(t.Context())
	reader, writer := io.Pipe()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, reader)
	requireNoError(t, err)
	request.Header.Set("Content-Type", contentType)
	request.Header.Set("Authorization", "Bearer "+bearer)
	result := make(chan string, 1)
	go func() {
		var text []byte
		if response, err := httpClient.Do(request); err == nil {
			text, _ = io.ReadAll(response.Body)
			_ = response.Body.Close()
		}
		result <- string(text)
	}()
	_, err = io.WriteString(writer, body[:1])
	requireNoError(t, err)
	return func() string {
		defer time.AfterFunc(time.Second, cancel).Stop()
		_, _ = io.WriteString(writer, body[1:]) // The node may have ended the call.
		_ = writer.Close()
		return <-result
	}
}

func TestCallWhoseBodyArrivesAfterTheRevocationIsRefused(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		c := startSecuredCluster(t)
		bearer := c.createToken(&sheafv1.Token{Name: "stolen", Role: "admin"})
		write, err := protojson.Marshal(newWestRequest(newPositionWrite("late", 1)))
		requireNoError(t, err)
		finishByName := map[string]func() string{}
		for protocol, httpClient := range map[string]*http.Client{"HTTP/1.1": c.west.httpClient, "HTTP/2": c.west.grpcClient} {
			for procedure, call := range map[string]struct {
				body     string
				isStream bool
			}{
				sheafv1connect.SheafServiceWriteProcedure:          {string(write), false},
				sheafv1connect.SheafServiceWriteStreamProcedure:    {string(write), true},
				sheafv1connect.SheafServiceReadTileProcedure:       {`{"tile": "west"}`, false},
				sheafv1connect.SheafServiceWatchProcedure:          {`{"tile": "west"}`, true},
				sheafv1connect.ForwardServiceForwardWatchProcedure: {`{"watch": {"tile": "west"}}`, true},
				sheafv1connect.AccessServiceRevokeTokenProcedure:   {`{"name": "other"}`, true},
			} {
				finishByName[protocol+" "+procedure] = startDelayedCall(t, httpClient, c.west.url+procedure, bearer, call.body, call.isStream)
			}
		}
		c.createToken(&sheafv1.Token{Name: "other", Role: "read"})
		time.Sleep(time.Second)
		c.revokeToken("stolen")
		time.Sleep(revocationTimeout)
		for name, finish := range finishByName {
			if body := finish(); !strings.Contains(body, `"unauthenticated"`) {
				t.Errorf("%s has the response %q, expected the code unauthenticated", name, body)
			}
		}
		tile, err := c.admin.ReadTile(t.Context(), &sheafv1.ReadTileRequest{Tile: "west"})
		if requireNoError(t, err); len(tile.Cells) > 0 {
			t.Errorf("the tile holds %v, expected no cell", tile.Cells)
		}
		if list, err := c.admin.ListTokens(t.Context()); err != nil || len(list.Tokens) != 1 {
			t.Errorf("the list is %v with error %v, expected the token other", list, err)
		}
	})
}

func TestReadThatWaitsBeyondItsPermissionReturnsNoValue(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*securedCluster)
		expected connect.Code
	}{
		"revocation":    {func(c *securedCluster) { c.revokeToken("red") }, connect.CodeUnauthenticated},
		"removed label": {func(c *securedCluster) { c.setWestLabels(nil) }, connect.CodePermissionDenied},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				c := startSecuredCluster(t)
				c.setWestLabels(map[string]string{"line": "red"})
				service := c.west.newService(formatBearer(c.createToken(&sheafv1.Token{Name: "red", Role: "read", Labels: []string{"line=red"}}))...)
				c.central.isIsolated.Store(true)
				result := make(chan error, 1)
				go func() {
					_, err := service.ReadOverlap(t.Context(), &sheafv1.ReadOverlapRequest{Tile: "west", Overlap: "west-central", TimeoutMs: 60_000})
					result <- err
				}()
				time.Sleep(100 * time.Millisecond)
				if test.change(c); len(result) > 0 {
					t.Fatalf("the read has ended with %v, expected it to wait for the neighbour", <-result)
				}
				checkCode(t, "the read", <-result, test.expected)
			})
		})
	}
}

func TestRevocationEndsAStreamWhoseClientDoesNotRead(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		c := startSecuredCluster(t)
		bearer := c.createToken(&sheafv1.Token{Name: "stolen", Role: "read"})
		service := sheafv1connect.NewSheafServiceClient(headerClient{c.west.httpClient, formatBearer(bearer)}, c.west.url)
		stream, err := receiveFirstEvent(t.Context(), service, "west")
		requireNoError(t, err)
		defer stream.Close()
		for index := range 100 {
			_, err := c.admin.Write(t.Context(), "west", newNoteWrite("k", strings.Repeat(fmt.Sprintf("%03d", index), 20_000)))
			requireNoError(t, err)
			time.Sleep(10 * time.Millisecond)
		}
		c.revokeToken("stolen")
		// After the interruption, crypto/tls waits that long to send its close_notify.
		const tlsCloseTimeout = 5 * time.Second
		time.Sleep(revocationTimeout + tlsCloseTimeout)
		registry := c.west.server.streams
		registry.mutex.Lock()
		defer registry.mutex.Unlock()
		for open := range registry.streams {
			if open.permission.Err() != nil {
				t.Errorf("the watch is open %v after the revocation", revocationTimeout+tlsCloseTimeout)
			}
		}
	})
}

func TestLimitedTokenReadsNoEarlierGeneration(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		c := startSecuredCluster(t)
		c.setWestLabels(map[string]string{"line": "red"})
		service := c.west.newService(formatBearer(c.createToken(&sheafv1.Token{Name: "west", Role: "read", Tiles: []string{"west"}}))...)
		present, err := service.GetTopologyFile(t.Context(), new(sheafv1.GetTopologyFileRequest))
		requireNoError(t, err)
		_, err = service.GetTopologyFile(t.Context(), &sheafv1.GetTopologyFileRequest{Generation: present.Generation})
		requireNoError(t, err)
		_, err = service.GetTopologyFile(t.Context(), &sheafv1.GetTopologyFileRequest{Generation: present.Generation - 1})
		checkCode(t, "the previous generation", err, connect.CodePermissionDenied)
	})
}
