package server

import (
	"context"
	"crypto/tls"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/permission"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/model/access"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
	"github.com/sarnhold-transit/sheafstore/internal/server/peer"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

// revocationTimeout is the promised time within which a stream ends.
const revocationTimeout = 5 * time.Second

// securedCluster is a testCluster with credentials, a spare node and an operator's client.
type securedCluster struct {
	*testCluster
	t     *testing.T
	admin *client.Client
}

func startSecuredCluster(t *testing.T) *securedCluster {
	c := &securedCluster{testCluster: startClusterWithOptions(t, clusterOptions{credentialsDirectory: t.TempDir(), hasSpare: true}), t: t}
	c.admin = c.connect(client.Config{})
	return c
}

func (c *securedCluster) connect(config client.Config) *client.Client {
	config.Seeds, config.CredentialsDirectory, config.DialContext = []string{c.west.local.Self.ClientAddress}, c.credentialsDirectory, memnet.Dial
	store, err := client.Connect(c.t.Context(), config)
	requireNoError(c.t, err)
	c.t.Cleanup(store.Close)
	return store
}

func (c *securedCluster) createToken(token *sheafv1.Token) string {
	c.t.Helper()
	bearer, _, err := c.admin.CreateToken(c.t.Context(), token)
	requireNoError(c.t, err)
	return bearer
}

func (c *securedCluster) revokeToken(name string) {
	c.t.Helper()
	_, err := c.admin.RevokeToken(c.t.Context(), name)
	requireNoError(c.t, err)
}

func (c *securedCluster) setWestLabels(labels map[string]string) {
	c.t.Helper()
	response, err := c.admin.GetTopologyFile(c.t.Context())
	requireNoError(c.t, err)
	file, err := topology.Parse(response.File)
	requireNoError(c.t, err)
	file.Generation++
	file.Tiles[0].Labels = labels
	var text strings.Builder
	requireNoError(c.t, file.Write(&text))
	requireNoError(c.t, c.admin.ApplyTopology(c.t.Context(), []byte(text.String()), client.ApplyOptions{Revert: true}, nil))
}

func formatBearer(bearer string) []string { return []string{"Authorization", "Bearer " + bearer} }

// headerClient adds headers, which alternate names and values, to each request.
type headerClient struct {
	*http.Client
	headers []string
}

func (c headerClient) Do(request *http.Request) (*http.Response, error) {
	for pair := range slices.Chunk(c.headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	return c.Client.Do(request)
}

func (n *testNode) newService(headers ...string) sheafv1connect.SheafServiceClient {
	return sheafv1connect.NewSheafServiceClient(headerClient{n.grpcClient, headers}, n.url, connect.WithGRPC())
}

func checkCode(t *testing.T, description string, err error, expected connect.Code) {
	t.Helper()
	if err == nil || connect.CodeOf(err) != expected {
		t.Errorf("%s: the error is %v, expected %v", description, err, expected)
	}
}

func TestEveryRouteHasAPermission(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		server := startCluster(t).west.server
		actual, expected := slices.Sorted(slices.Values(server.routePatterns)), slices.Sorted(maps.Keys(permission.Routes))
		if !slices.Equal(actual, expected) {
			t.Errorf("the server has the routes\n%q, and permission.Routes has\n%q", actual, expected)
		}
		protoregistry.GlobalFiles.RangeFilesByPackage("sheaf.v1", func(file protoreflect.FileDescriptor) bool {
			for index := range file.Services().Len() {
				service := file.Services().Get(index)
				for index := range service.Methods().Len() {
					path := "/" + string(service.FullName()) + "/" + string(service.Methods().Get(index).Name())
					if permission.Routes[path] == permission.Denied {
						t.Errorf("permission.Routes lacks %s", path)
					}
				}
			}
			return true
		})
		response, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/unlisted", nil)
		server.requirePermission("/unlisted", false, http.NotFoundHandler()).ServeHTTP(response, request)
		if response.Code != http.StatusForbidden {
			t.Errorf("an unlisted route gave status %d, expected 403", response.Code)
		}
	})
}

// The expectations name the routes themselves, so a wrong entry of permission.Routes fails too. A new route must be admin's or be added.
func TestEachRouteAdmitsOnlyItsRoles(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		c := startSecuredCluster(t)
		public := []string{"", "readyz", "livez", "grpc.health.v1.Health"}
		limitedReader := slices.Concat(public, []string{
			"GetTopology", "GetTopologyFile", "GetNodeStatus", "GetClusterStatus", "WatchOwners", "LocateTile", "ReadOverlap", "ReadTile", "Watch",
			"ReadClock", "ForwardWatch", "grpc.reflection.v1.ServerReflection", "grpc.reflection.v1alpha.ServerReflection", getRouteName(multiplex.Path),
			"GetTileLinks", "FindOverlaps", "StreamChanges", "ForwardChanges",
		})
		wholeReads := []string{"metrics", "GetHistory", "SurveySubtree", "GetDisagreements", "CollectPairs"}
		writes := []string{"Write", "WriteStream", "ForwardWrites"}
		writer := slices.Concat(limitedReader, wholeReads, writes, []string{"ReadSnapshotState", "ReadLog"})
		tiles := []string{"west"}
		for name, test := range map[string]struct{ headers, admitted []string }{
			"no token":       {nil, public},
			"limited reader": {formatBearer(c.createToken(&sheafv1.Token{Name: "a", Role: "read", Tiles: tiles})), limitedReader},
			"limited writer": {formatBearer(c.createToken(&sheafv1.Token{Name: "b", Role: "write", Tiles: tiles})), slices.Concat(limitedReader, writes)},
			"named reader":   {formatBearer(c.createToken(&sheafv1.Token{Name: "c", Role: "read"})), slices.Concat(limitedReader, wholeReads)},
			"read.token":     {c.readAuthorization(t, "read.token"), slices.Concat(limitedReader, wholeReads)},
			"named writer":   {formatBearer(c.createToken(&sheafv1.Token{Name: "d", Role: "write"})), writer},
			"write.token":    {c.readAuthorization(t, "write.token"), writer},
			"named admin":    {formatBearer(c.createToken(&sheafv1.Token{Name: "e", Role: "admin"})), nil},
			"admin.token":    {c.readAuthorization(t, "admin.token"), nil},
		} {
			for pattern := range permission.Routes {
				isAdmitted, request := false, httptest.NewRequest(http.MethodPost, strings.TrimPrefix(pattern, "GET "), nil)
				request.TLS = new(tls.ConnectionState)
				for pair := range slices.Chunk(test.headers, 2) {
					request.Header.Set(pair[0], pair[1])
				}
				handler := http.HandlerFunc(func(http.ResponseWriter, *http.Request) { isAdmitted = true })
				c.west.server.requirePermission(pattern, false, handler).ServeHTTP(httptest.NewRecorder(), request)
				if expected := test.admitted == nil || slices.Contains(test.admitted, getRouteName(pattern)); isAdmitted != expected {
					t.Errorf("%s at %s: admitted is %t, expected %t", name, pattern, isAdmitted, expected)
				}
			}
		}
	})
}

func getRouteName(pattern string) string {
	pattern = strings.TrimSuffix(pattern, "/")
	return pattern[strings.LastIndex(pattern, "/")+1:]
}

func receiveFirstEvent(ctx context.Context, service sheafv1connect.SheafServiceClient, tile string) (
	*connect.ServerStreamForClient[sheafv1.WatchResponse], error,
) {
	stream, err := service.Watch(ctx, &sheafv1.WatchRequest{Tile: tile})
	if err == nil && !stream.Receive() {
		err = stream.Err()
	}
	return stream, err
}

func TestScopeHoldsOnDirectForwardedAndMultiplexedCalls(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		c, ctx := startSecuredCluster(t), t.Context()
		c.setWestLabels(map[string]string{"line": "red"})
		inside := formatBearer(c.createToken(&sheafv1.Token{Name: "red", Role: "write", Labels: []string{"line=red"}}))
		outside := formatBearer(c.createToken(&sheafv1.Token{Name: "other", Role: "write", Tiles: []string{"central"}, Labels: []string{"line=blue"}}))
		callAll := func(member *testNode, headers []string, key string) map[string]error {
			service, errs := member.newService(headers...), map[string]error{}
			_, errs["Write"] = service.Write(ctx, newWestRequest(newPositionWrite(key, 1)))
			_, errs["ReadTile"] = service.ReadTile(ctx, &sheafv1.ReadTileRequest{Tile: "west", AllowStale: true})
			_, errs["ReadOverlap"] = service.ReadOverlap(ctx, &sheafv1.ReadOverlapRequest{Tile: "west", Overlap: "west-central"})
			_, errs["Watch"] = receiveFirstEvent(ctx, service, "west")
			stream, err := service.WriteStream(ctx)
			requireNoError(t, err)
			requireNoError(t, stream.Send(newWestRequest(newPositionWrite(key, 2))))
			response, err := stream.Receive()
			requireNoError(t, err)
			errs["WriteStream"] = convertWriteError(response.Error)
			requireNoError(t, stream.CloseRequest())
			return errs
		}
		for _, member := range []*testNode{c.west, c.central, c.spare} {
			for method, err := range callAll(member, outside, "outside") {
				checkCode(t, method+" at "+member.local.Self.Name, err, connect.CodePermissionDenied)
			}
			for _, err := range callAll(member, inside, "inside") {
				requireNoError(t, err)
			}
		}

		forwarder := sheafv1connect.NewForwardServiceClient(headerClient{c.west.grpcClient, outside}, c.west.url, connect.WithGRPC())
		watch, err := forwarder.ForwardWatch(ctx)
		requireNoError(t, err)
		requireNoError(t, watch.Send(&sheafv1.ForwardWatchRequest{Watch: &sheafv1.WatchRequest{Tile: "west"}}))
		_, err = watch.Receive()
		checkCode(t, "ForwardWatch", err, connect.CodePermissionDenied)

		connection, failure, response := c.west.upgradeConnection(t, outside...), new(sheafv1.WriteError), new(sheafv1.WriteResponse)
		for _, kind := range []multiplex.Kind{multiplex.KindReadTile, multiplex.KindReadOverlap, multiplex.KindWatch} {
			connection.sendFrame(t, kind, 1, &sheafv1.ReadTileRequest{Tile: "west"}) // The tile is field 1 of each request.
			connection.receiveFrame(t, multiplex.KindError, 1, failure)
			checkCode(t, "multiplexed "+methodsByKind[kind], convertWriteError(failure), connect.CodePermissionDenied)
		}
		connection.sendFrame(t, multiplex.KindWrite, 0, newWestRequest(newPositionWrite("outside", 3)))
		connection.receiveFrame(t, multiplex.KindWrite, 0, response)
		checkCode(t, "multiplexed write", convertWriteError(response.Error), connect.CodePermissionDenied)

		tile, err := c.admin.ReadTile(ctx, &sheafv1.ReadTileRequest{Tile: "west"})
		if requireNoError(t, err); len(tile.Cells) != 1 || tile.Cells[0].Key != "inside" {
			t.Errorf("the tile holds %v, expected only the key inside", tile.Cells)
		}
	})
}

func convertWriteError(failure *sheafv1.WriteError) error {
	if failure == nil {
		return nil
	}
	var code connect.Code
	_ = code.UnmarshalText([]byte(failure.Code))
	return connect.NewError(code, nil)
}

func TestStatusListsOnlyTheOverlapsOfTheScope(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		c := startSecuredCluster(t)
		limited := formatBearer(c.createToken(&sheafv1.Token{Name: "west", Role: "read", Tiles: []string{"west"}}))
		request := &sheafv1.GetClusterStatusRequest{IncludeOverlaps: true, Passive: true}
		status, err := c.east.newService(limited...).GetClusterStatus(t.Context(), request)
		requireNoError(t, err)
		isOutside := func(overlap *sheafv1.OverlapState) bool { return !slices.Contains(overlap.Tiles, "west") }
		if len(status.UnreachableNodes) > 0 || len(status.Overlaps) == 0 || len(status.Overlaps) == int(status.OverlapCount) ||
			slices.ContainsFunc(slices.Concat(status.Overlaps, status.WorstOverlaps), isOutside) {
			t.Errorf("the status is %v, expected all nodes and only the overlaps of west", status)
		}
	})
}

func TestLinksAndSelectionsShowNothingOutsideTheScope(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		c := startSecuredCluster(t)
		whole := c.east.newService(formatBearer(c.createToken(&sheafv1.Token{Name: "whole", Role: "read"}))...)
		limited := c.east.newService(formatBearer(c.createToken(&sheafv1.Token{Name: "west", Role: "read", Tiles: []string{"west"}}))...)
		getStatus := func(service sheafv1connect.SheafServiceClient, request *sheafv1.GetClusterStatusRequest) *sheafv1.GetClusterStatusResponse {
			status, err := service.GetClusterStatus(t.Context(), request)
			requireNoError(t, err)
			return status
		}
		totals := &sheafv1.GetClusterStatusRequest{IncludeLinks: true, Passive: true}
		stored, err := limited.GetTileLinks(t.Context(), new(sheafv1.GetTileLinksRequest))
		requireNoError(t, err)
		all, restricted := getStatus(whole, totals), getStatus(limited, totals)
		if linkCount := len(stored.Links.Followers); stored.TopologyDigest != all.TopologyDigest || linkCount != 2 ||
			len(all.AgreedLinks.Followers) != linkCount || len(restricted.AgreedLinks.Followers) != 1 {
			t.Errorf("the links are %v, with %v agreed and %v permitted; expected 2, 2 and 1", stored, all.AgreedLinks, restricted.AgreedLinks)
		}

		selection := &sheafv1.GetClusterStatusRequest{IncludeOverlaps: true, SelectedTiles: []string{"central", "east"}}
		if overlaps := getStatus(whole, selection).Overlaps; len(overlaps) != 1 || overlaps[0].Status != sheafv1.OverlapStatus_OVERLAP_STATUS_AGREED {
			t.Errorf("the selection has the overlaps %v, expected one that is agreed", overlaps)
		}
		if status := getStatus(limited, selection); len(status.Overlaps) > 0 || status.UnsettledOverlapCount != status.OverlapCount {
			t.Errorf("the status is %v, expected nothing about the selected overlap", status)
		}
		found, err := limited.FindOverlaps(t.Context(), &sheafv1.FindOverlapsRequest{Name: "central"})
		if requireNoError(t, err); len(found.Overlaps) != 2 {
			t.Errorf("tile central has the overlaps %v, expected 2", found.Overlaps)
		}
	})
}

func TestStreamsEndWhenTheirTokenNoLongerPermitsThem(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*securedCluster)
		expected connect.Code
	}{
		"revocation":    {func(c *securedCluster) { c.revokeToken("red") }, connect.CodeUnauthenticated},
		"removed label": {func(c *securedCluster) { c.setWestLabels(nil) }, connect.CodePermissionDenied},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				c, ctx := startSecuredCluster(t), t.Context()
				c.setWestLabels(map[string]string{"line": "red"})
				bearer := c.createToken(&sheafv1.Token{Name: "red", Role: "write", Labels: []string{"line=red"}})
				other := c.createToken(&sheafv1.Token{Name: "other", Role: "read", Tiles: []string{"west"}})
				results := make(chan error, 4)
				follow := func(member *testNode, bearer string) {
					stream, err := receiveFirstEvent(ctx, member.newService(formatBearer(bearer)...), "west")
					requireNoError(t, err)
					go func() { results <- drainStream(stream, nil) }()
				}
				follow(c.west, bearer)
				follow(c.spare, bearer)
				follow(c.spare, other)
				store := c.connect(client.Config{GetToken: func(context.Context) (string, error) { return bearer, nil }})
				go func() {
					results <- store.Watch(ctx, &sheafv1.WatchRequest{Tile: "west"}, func(*sheafv1.WatchEvent) error { return nil })
				}()
				writes, err := c.spare.newService(formatBearer(bearer)...).WriteStream(ctx)
				requireNoError(t, err)
				requireNoError(t, writes.Send(newWestRequest(newPositionWrite("before", 1))))
				_, err = writes.Receive()
				requireNoError(t, err)
				time.Sleep(time.Second)

				deadline := time.After(revocationTimeout)
				test.change(c)
				for range 3 {
					select {
					case err := <-results:
						checkCode(t, "a watch", err, test.expected)
					case <-deadline:
						t.Fatalf("a watch is open after %v", revocationTimeout)
					}
				}
				_ = writes.Send(newWestRequest(newPositionWrite("after", 1))) // Receive reports a failure.
				response, err := writes.Receive()
				if err == nil {
					err = convertWriteError(response.Error)
				}
				checkCode(t, "the write stream", err, test.expected)
				if time.Sleep(revocationTimeout); len(results) > 0 {
					t.Errorf("the watch of another token has ended with %v", <-results)
				}
			})
		})
	}
}

func TestConnectionOutlastsTheRevocationOfAReplacedToken(t *testing.T) {
	for _, nextTiles := range [][]string{{"west"}, {"west", "east"}} {
		t.Run(strings.Join(nextTiles, ","), func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				c, ctx := startSecuredCluster(t), t.Context()
				var bearer atomic.Value
				bearer.Store(c.createToken(&sheafv1.Token{Name: "first", Role: "write", Tiles: []string{"west"}}))
				store := c.connect(client.Config{GetToken: func(context.Context) (string, error) { return bearer.Load().(string), nil }})
				var isInterrupted, isAgreed atomic.Bool
				go func() {
					_ = store.Watch(ctx, &sheafv1.WatchRequest{Tile: "west"}, func(event *sheafv1.WatchEvent) error {
						isAgreed.Store(event.Status == sheafv1.OverlapStatus_OVERLAP_STATUS_AGREED)
						isInterrupted.CompareAndSwap(false, event.Reason == sheafv1.UnsettledReason_UNSETTLED_REASON_NODE_UNREACHABLE)
						return nil
					})
				}()
				waitUntil(t, "the watch is agreed", isAgreed.Load)
				bearer.Store(c.createToken(&sheafv1.Token{Name: "second", Role: "write", Tiles: nextTiles}))
				time.Sleep(2 * time.Second)
				c.revokeToken("first")
				time.Sleep(revocationTimeout)
				// A token with another scope takes a new connection.
				if expected := len(nextTiles) > 1; isInterrupted.Load() != expected || !isAgreed.Load() {
					t.Errorf("with the tiles %q, interrupted is %t and agreed is %t", nextTiles, isInterrupted.Load(), isAgreed.Load())
				}
				_, err := store.Write(ctx, "west", newPositionWrite("k", 1))
				requireNoError(t, err)
				_, err = store.Write(ctx, "west", client.Put("absent", "position", "k", client.Integer(1)))
				checkCode(t, "a write to an unknown strip", err, connect.CodeNotFound)
				c.revokeToken("second")
				time.Sleep(revocationTimeout)
				_, err = store.Write(ctx, "west", newPositionWrite("k", 2))
				if connect.CodeOf(err) != connect.CodeUnauthenticated || !strings.Contains(err.Error(), "has been revoked") {
					t.Errorf("a write after the second revocation failed with %v, expected the revocation as the cause", err)
				}
			})
		})
	}
}

func TestRefusalSaysWhyANamedTokenIsUnknown(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		c := startSecuredCluster(t)
		valid, _ := access.ParseBearer(c.createToken(&sheafv1.Token{Name: "a", Role: "read"}))
		for _, test := range []struct {
			bearer       access.Bearer
			expectedCode connect.Code
			expectedText string
		}{
			{access.Bearer{Origin: valid.Origin, Revision: valid.Revision, Secret: access.GenerateSecret()}, connect.CodeUnauthenticated, "revoked"},
			{access.Bearer{Origin: valid.Origin, Revision: valid.Revision - 1, Secret: valid.Secret}, connect.CodeUnauthenticated, "revoked"},
			{access.Bearer{Revision: valid.Revision, Secret: valid.Secret}, connect.CodeUnauthenticated, "revoked"},
			{access.Bearer{Origin: valid.Origin + 1, Revision: valid.Revision, Secret: valid.Secret}, connect.CodeUnauthenticated, "identity"},
			{access.Bearer{Origin: valid.Origin, Revision: valid.Revision + 1000, Secret: valid.Secret}, connect.CodeUnavailable, "has revision"},
		} {
			c.east.callJSON(t, "GetTopology", "{}", formatBearer(test.bearer.String())...).checkRefusal(t, test.expectedCode, test.expectedText)
		}
	})
}

func TestTokenCommandsRefuseBadInput(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		c := startSecuredCluster(t)
		c.createToken(&sheafv1.Token{Name: "taken", Role: "read"})
		for expected, token := range map[string]*sheafv1.Token{
			"exists":       {Name: "taken", Role: "read"},
			"unknown tile": {Name: "a", Role: "read", Tiles: []string{"west", "wets"}},
			"KEY=VALUE":    {Name: "a", Role: "read", Labels: []string{"line"}},
			"the role is":  nil,
		} {
			if _, _, err := c.admin.CreateToken(t.Context(), token); err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("the error is %v, expected %q", err, expected)
			}
		}
		for _, name := range []string{"absent", "write"} {
			_, err := c.admin.RevokeToken(t.Context(), name)
			checkCode(t, "revoking "+name, err, connect.CodeFailedPrecondition)
		}
		c.revokeToken("taken")
		c.revokeToken("taken")
		self := c.createToken(&sheafv1.Token{Name: "self", Role: "admin"})
		_, err := c.connect(client.Config{GetToken: func(context.Context) (string, error) { return self, nil }}).RevokeToken(t.Context(), "self")
		requireNoError(t, err)
		if list, err := c.admin.ListTokens(t.Context()); err != nil || len(list.Tokens) > 0 {
			t.Errorf("the list is %v with error %v, expected no token", list, err)
		}
	})
}

func TestHistoryRecordsTheCallerOfEachChangeOnce(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		c, ctx := startSecuredCluster(t), t.Context()
		const forgedAddress = "192.0.2.1:1"
		headers := append(formatBearer(c.createToken(&sheafv1.Token{Name: "ann", Role: "admin"})), peer.ClientAddressHeader, forgedAddress)
		expected := []string{"admin token create"}
		for _, member := range []*testNode{c.west, c.spare} { // One of them relays.
			service := member.newService(headers...)
			for range 2 {
				requireNoError(t, drainStream(service.Drain(ctx, &sheafv1.DrainRequest{Machine: "m3"})))
			}
			requireNoError(t, drainStream(service.Undrain(ctx, &sheafv1.UndrainRequest{Machine: "m3"})))
			expected = append(expected, "ann cluster drain", "ann cluster undrain")
		}
		c.setWestLabels(map[string]string{"line": "red"})
		requireNoError(t, c.admin.MoveTile(ctx, "west", "n1", nil))
		expected = append(expected, "admin topology apply", "admin cluster move-tile")
		for range 5 {
			requireNoError(t, c.admin.RecordAcceptedLoss(ctx, []string{"west"}))
			expected = append(expected, "admin cluster accept-data-loss")
		}
		c.revokeToken("ann")
		expected = append(expected, "admin token revoke")

		history, err := c.admin.GetHistory(ctx)
		requireNoError(t, err)
		var actual []string
		for _, entry := range history.Entries {
			actual = append(actual, entry.Token+" "+entry.Action)
			if recordedAt, err := time.Parse(time.RFC3339, entry.Time); err != nil || time.Since(recordedAt) > time.Minute ||
				entry.Address == forgedAddress || entry.Address == "" {
				t.Errorf("the entry is {%v}, expected a recent time and the connection's address", entry)
			}
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("the history is\n%q, expected\n%q", actual, expected)
		}
	})
}

func TestEveryNodePrintsEarlierGenerationsWithinTheBound(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		c, filesByGeneration := startSecuredCluster(t), map[uint64]string{}
		for index := range clusterstate.MaxUndoCount + 2 {
			c.setWestLabels(map[string]string{"index": fmt.Sprint(index)})
			response, err := c.admin.GetTopologyFile(t.Context())
			requireNoError(t, err)
			filesByGeneration[response.Generation] = string(response.File)
		}
		const latest = clusterstate.MaxUndoCount + 3
		for _, member := range []*testNode{c.west, c.spare} {
			service := member.newService(c.readAuthorization(t, "read.token")...)
			for _, generation := range []uint64{latest, latest - 1, latest - clusterstate.MaxUndoCount} {
				response, err := service.GetTopologyFile(t.Context(), &sheafv1.GetTopologyFileRequest{Generation: generation})
				if expected := filesByGeneration[generation]; err != nil || string(response.File) != expected {
					t.Errorf("generation %d is %s with error %v, expected %s", generation, response.GetFile(), err, expected)
				}
			}
		}
		for _, generation := range []uint64{latest + 1, latest - clusterstate.MaxUndoCount - 1} {
			_, err := c.admin.GetEarlierTopologyFile(t.Context(), generation)
			checkCode(t, fmt.Sprint("generation ", generation), err, connect.CodeNotFound)
		}
	})
}

// BenchmarkScopeCheck times what a write with a limited token adds: finding the request's tile, and checking it.
func BenchmarkScopeCheck(b *testing.B) {
	compiled, err := topology.LoadTopology("../../examples/topology.json")
	requireNoError(b, err)
	local, err := compiled.Localize("n0")
	requireNoError(b, err)
	data, err := proto.Marshal(newWestRequest(newPositionWrite("train-7", 1)))
	requireNoError(b, err)
	tiles := []string{"west"}
	for index := range 99 {
		tiles = append(tiles, fmt.Sprint("tile-", index))
	}
	token := &access.Token{Scope: access.NewScope(tiles, nil)}
	b.ReportAllocs()
	for b.Loop() {
		if err := checkTile(token, local, codec.FindWriteTile(data)); err != nil {
			b.Fatal(err)
		}
	}
}
