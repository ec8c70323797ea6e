package server

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

// routeFixture is a cluster whose tile "yard" calls, and whose tables hold routeFixtureProducerCount producers.
type routeFixture struct {
	*testCluster
	t          *testing.T
	firstFile  []byte
	generation uint64
}

const routeFixtureProducerCount = 4

func startRouteFixture(t *testing.T) *routeFixture {
	c := startClusterWithOptions(t, clusterOptions{configure: func(config *node.Config) { config.MaxProducerCount = routeFixtureProducerCount }})
	return &routeFixture{c, t, c.west.getFirstGeneration(t), 1}
}

// applyBlock defines the field "holder", and the strip "block" between yard and neighbour. A neighbour of "" omits the strip.
func (f *routeFixture) applyBlock(fieldKind, neighbour string, hasYard bool) {
	f.t.Helper()
	_, err := f.west.applyEditsOfFirstGeneration(f.t, f.firstFile, f.generation+1, setBaseGeneration(f.generation), blockDefinition{fieldKind: fieldKind}.edit,
		func(file *topology.File) {
			if neighbour != "" {
				file.Overlaps = append(file.Overlaps, topology.OverlapSpec{Name: "yard-" + neighbour, Tiles: []string{"yard", neighbour}, Strips: []topology.StripSpec{{Name: "block"}}})
			}
			file.Tiles = slices.DeleteFunc(file.Tiles, func(tile topology.TileSpec) bool { return tile.Name == "yard" && !hasYard })
		})
	requireNoError(f.t, err)
	f.generation++
	time.Sleep(time.Second)
}

func (f *routeFixture) writeHolder(producerID string) (*sheafv1.WriteResponse, error) {
	request := newDispatcherRequest("yard", 1, client.Put("block", "holder", "k", client.Text("train")))
	request.ProducerId = producerID
	return f.east.client.Write(f.t.Context(), request)
}

// writeAsNewProducers returns the last ID and its response.
func (f *routeFixture) writeAsNewProducers(count int) (producerID string, response *sheafv1.WriteResponse) {
	f.t.Helper()
	for range count {
		time.Sleep(2 * time.Millisecond)
		var err error
		producerID = fmt.Sprintf("@%d:gateway", time.Now().UnixMilli())
		response, err = f.writeHolder(producerID)
		requireNoError(f.t, err)
	}
	return producerID, response
}

// checkExpired requires that the retry is refused, and that the advised stamp is accepted.
func (f *routeFixture) checkExpired(producerID string) {
	f.t.Helper()
	_, err := f.writeHolder(producerID)
	checkGRPCRefusal(f.t, err, connect.CodeOutOfRange, "has expired")
	if refusal, isRefusal := errors.AsType[*connect.Error](err); isRefusal {
		minIssueTime, _ := sheafv1.ParseExpiryHeaders(refusal.Meta())
		_, err = f.writeHolder(fmt.Sprintf("@%d:renewed", minIssueTime))
		requireNoError(f.t, err)
	}
}

// K346.
func TestClaimDoesNotCommitAgainAtATileThatWasAddedAgain(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		f := startRouteFixture(t)
		f.applyBlock("exclusive", "central", true)
		producerID, _ := f.writeAsNewProducers(1)
		_, err := f.writeHolder("undated")
		requireNoError(t, err)
		fastID := fmt.Sprintf("@%d:fast", time.Now().Add(9*time.Minute).UnixMilli())
		_, err = f.writeHolder(fastID)
		requireNoError(t, err)
		f.applyBlock("exclusive", "", false)
		f.applyBlock("exclusive", "east", true)
		f.checkExpired(producerID)
		f.checkExpired("undated")
		f.checkExpired(fastID)
		// A new client's first attempt is refused too, since a clock that is 10 minutes ahead may have given its stamp.
		f.checkExpired(fmt.Sprintf("@%d:new", time.Now().UnixMilli()))
		store := connectStore(t, f.east)
		_, err = store.Write(t.Context(), "yard", client.Put("block", "holder", "k", client.Text("next train")))
		requireNoError(t, err)
	})
}

// addedTileRetention is the length of the retry window in startFixtureWithAddedTile.
const addedTileRetention = 30 * time.Second

func startFixtureWithAddedTile(t *testing.T) *routeFixture {
	c := startClusterWithOptions(t, clusterOptions{configure: func(config *node.Config) { config.ProducerRetention = addedTileRetention }})
	f := &routeFixture{c, t, c.west.getFirstGeneration(t), 1}
	f.applyBlock("exclusive", "central", true)
	f.applyBlock("exclusive", "", false)
	f.applyBlock("exclusive", "east", true)
	return f
}

// K380.
func TestLoggedRefusalsChangeNeitherTheAdviceNorItsAge(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		f := startFixtureWithAddedTile(t)
		var firstAdvice uint64
		for range 20 {
			time.Sleep(130 * time.Microsecond)
			_, err := f.writeHolder(fmt.Sprintf("@%d:new", time.Now().UnixMilli()))
			refusal, isRefusal := errors.AsType[*connect.Error](err)
			if !isRefusal {
				t.Fatalf("the error is %v, expected a refusal", err)
			}
			advice, ageMs := sheafv1.ParseExpiryHeaders(refusal.Meta())
			if firstAdvice = cmp.Or(firstAdvice, advice); advice != firstAdvice || ageMs < 500 {
				t.Fatalf("the advice is %d with the age %d ms, expected %d and the tile's age", advice, ageMs, firstAdvice)
			}
			_, err = f.writeHolder(fmt.Sprintf("@%d:renewed", advice))
			requireNoError(t, err)
		}
	})
}

// K380.
func TestDuplicateOfARenewedClaimIsRefusedAfterTheRetryWindowAndAMove(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		f := startFixtureWithAddedTile(t)
		time.Sleep(addedTileRetention - 5*time.Second)
		producerID := fmt.Sprintf("@%d:gateway", time.Now().UnixMilli())
		f.checkExpired(producerID)
		time.Sleep(20 * time.Second)
		requireNoError(t, connectStore(t, f.west).MoveTile(t.Context(), "yard", "n1", nil))
		_, err := f.writeHolder(producerID)
		checkGRPCRefusal(t, err, connect.CodeOutOfRange, "has expired")
		f.writeAsNewProducers(1)
	})
}

// K380.
func TestExpiryThatAHedgedAttemptMayPassHasAdviceAndAnUnknownOutcome(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		f := startFixtureWithAddedTile(t)
		claim, position := client.Put("block", "holder", "k", client.Text("train")), client.Put("block", "position", "k", client.Integer(1))
		for _, test := range []struct {
			producerID string
			write      *sheafv1.Write
			isRefused  bool
		}{{"@1:gateway", claim, false}, {"undated", position, false}, {"@1:gateway", position, true}} {
			request := newDispatcherRequest("yard", 1, test.write)
			request.ProducerId = test.producerID
			newClient := func(procedure string) *connect.Client[sheafv1.WriteRequest, sheafv1.WriteResponse] {
				return connect.NewClient[sheafv1.WriteRequest, sheafv1.WriteResponse](f.east.grpcClient, f.east.url+procedure, connect.WithGRPC())
			}
			call := connect.NewRequest(request)
			call.Header().Set("User-Agent", "grpc-java-netty/1.70.0")
			_, err := newClient(sheafv1connect.SheafServiceWriteProcedure).CallUnary(t.Context(), call)
			if failure, isFailure := errors.AsType[*connect.Error](err); !isFailure || failure.Meta().Get(sheafv1.MinProducerStampHeader) == "" ||
				(failure.Meta().Get(sheafv1.OutcomeHeader) != "") != test.isRefused {
				t.Errorf("%+v: Write has the error %v with the wrong headers", test, err)
			}
			stream := newClient(sheafv1connect.SheafServiceWriteStreamProcedure).CallBidiStream(t.Context())
			stream.RequestHeader().Set("User-Agent", "grpc-java-netty/1.70.0")
			requireNoError(t, errors.Join(stream.Send(request), stream.CloseRequest()))
			response, err := stream.Receive()
			requireNoError(t, errors.Join(err, stream.CloseResponse()))
			if response.Error.GetMinProducerStamp() == 0 || (response.Outcome == sheafv1.WriteOutcome_WRITE_OUTCOME_REFUSED) != test.isRefused {
				t.Errorf("%+v: WriteStream has the response %v", test, response)
			}
		}
	})
}

// K346.
func TestForgottenProducerDoesNotCommitAgainAsAClaim(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		f := startRouteFixture(t)
		f.applyBlock("ordinary", "central", true)
		producerID, _ := f.writeAsNewProducers(1)
		f.writeAsNewProducers(2 * routeFixtureProducerCount)
		f.applyBlock("", "central", true)
		f.applyBlock("exclusive", "central", true)
		f.checkExpired(producerID)
	})
}

// K347.
func TestTimestampedProducersShareARouteOnceTheTableIsFull(t *testing.T) {
	for _, last := range []blockDefinition{{"exclusive", "east"}, {"ordinary", "central"}} {
		t.Run(last.fieldKind, func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				f := startRouteFixture(t)
				f.applyBlock("exclusive", "central", true)
				f.writeAsNewProducers(10 * routeFixtureProducerCount)
				time.Sleep(time.Minute)
				producerID, first := f.writeAsNewProducers(1)
				retry, err := f.writeHolder(producerID)
				if requireNoError(t, err); !proto.Equal(retry.Results[0], first.Results[0]) {
					t.Errorf("the retry has the results %v, expected %v", retry.Results, first.Results)
				}
				_, err = f.writeHolder("undated")
				requireNoError(t, err)
				f.applyBlock("", "", true)
				f.applyBlock(last.fieldKind, last.neighbour, true)
				requireNoError(t, connectStore(t, f.west).MoveTile(t.Context(), "yard", "n1", nil))
				f.checkExpired(producerID)
				f.writeAsNewProducers(1)
			})
		})
	}
}

// K347. A shared route would expire every ID up to the future stamp.
func TestFutureProducerSharesNoRoute(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		f := startRouteFixture(t)
		f.applyBlock("exclusive", "central", true)
		f.writeAsNewProducers(10 * routeFixtureProducerCount)
		futureID := fmt.Sprintf("@%d:future", time.Now().Add(24*time.Hour).UnixMilli())
		_, err := f.writeHolder(futureID)
		requireNoError(t, err)
		f.applyBlock("", "", true)
		f.applyBlock("exclusive", "east", true)
		if _, err := f.writeHolder(futureID); connect.CodeOf(err) != connect.CodeOutOfRange {
			t.Errorf("the retry of %s returns %v, expected out_of_range", futureID, err)
		}
		f.writeAsNewProducers(1)
	})
}

// K378.
func TestFutureProducersLeaveRoomForOtherRoutes(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		f := startRouteFixture(t)
		f.applyBlock("exclusive", "central", true)
		for range 10 * routeFixtureProducerCount {
			time.Sleep(2 * time.Millisecond)
			_, err := f.writeHolder(fmt.Sprintf("@%d:fast", time.Now().Add(time.Hour).UnixMilli()))
			requireNoError(t, err)
		}
		_, err := f.writeHolder("undated")
		requireNoError(t, err)
	})
}

// K423. The first refusal is logged within the retry window. The second has only that record as its cause.
func TestEachRefusalOfAnIDOutlastsTheRecordThatCausedIt(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		f := startFixtureWithAddedTile(t)
		time.Sleep(addedTileRetention / 2)
		producerID := fmt.Sprintf("@%d:gateway", time.Now().UnixMilli())
		for range 3 {
			f.checkExpired(producerID)
			time.Sleep(addedTileRetention - 5*time.Second)
		}
	})
}

// K424. Once the retry window has ended, a duplicate of these attempts would commit.
func TestExpiryOfAnIDWithoutATimestampPermitsNoRenewalBehindAProxy(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		f := startFixtureWithAddedTile(t)
		for _, field := range []string{"holder", "note"} {
			request := newDispatcherRequest("yard", 1, client.Put("block", field, "k", client.Text("train")))
			request.ProducerId = "undated"
			_, err := f.east.client.Write(t.Context(), request)
			refusal, isRefusal := errors.AsType[*connect.Error](err)
			if !isRefusal {
				t.Fatalf("field %q: the error is %v, expected a refusal", field, err)
			}
			if advice, ageMs := sheafv1.ParseExpiryHeaders(refusal.Meta()); advice == 0 || ageMs != 0 {
				t.Errorf("field %q: the advice is %d with the age %d ms, expected a stamp with the age 0", field, advice, ageMs)
			}
		}
	})
}

// K425. An earlier deciding tile with a reused name has advised the stamp.
func TestDecidingTileExpiresAStampOfAnotherRange(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		c := startCluster(t)
		_, err := c.west.applyEditsOfFirstGeneration(t, c.west.getFirstGeneration(t), 2, setBaseGeneration(1), blockDefinition{"exclusive", "yard"}.edit)
		requireNoError(t, err)
		request := newDispatcherRequest("west", 1, client.Put("block", "holder", "k", client.Text("train")))
		request.ProducerId = "@1010595691356329:advised"
		_, err = c.west.client.Write(t.Context(), request)
		checkGRPCRefusal(t, err, connect.CodeOutOfRange, "use another ID")
		if refusal, isRefusal := errors.AsType[*connect.Error](err); isRefusal {
			advice, ageMs := sheafv1.ParseExpiryHeaders(refusal.Meta())
			if mark := refusal.Meta().Get(sheafv1.ForwardedClaimHeader); advice == 0 || ageMs != 0 || mark != "true" {
				t.Errorf("the advice is %d with the age %d ms and the mark %q, expected a stamp with the age 0 and the mark", advice, ageMs, mark)
			}
		}
		request.Writes = []*sheafv1.Write{newNoteWrite("k", "text")}
		_, err = c.west.client.Write(t.Context(), request)
		checkGRPCRefusal(t, err, connect.CodeInvalidArgument, "expected milliseconds")
	})
}

// K485. The mark would make a client send the field's writes under a second producer, without an order to its other writes.
func TestAddedTileExpiresAnOrdinaryWriteWithoutTheMarkOfAClaim(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		f := startRouteFixture(t)
		f.applyBlock("ordinary", "central", true)
		f.applyBlock("ordinary", "", false)
		f.applyBlock("ordinary", "east", true)
		_, err := f.writeHolder(fmt.Sprintf("@%d:gateway", time.Now().UnixMilli()))
		checkGRPCRefusal(t, err, connect.CodeOutOfRange, "has expired")
		if refusal, isRefusal := errors.AsType[*connect.Error](err); isRefusal && refusal.Meta().Get(sheafv1.ForwardedClaimHeader) != "" {
			t.Errorf("the refusal has the header %s, expected none", sheafv1.ForwardedClaimHeader)
		}
	})
}
