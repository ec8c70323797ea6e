package server

// The invariant of retries, under any changes of the topology within the retention:
//
//   - A called tile, producer and sequence commit at most once, together with the new IDs that docs/develop/api.md permits for them.
//   - The age of an expiry never exceeds that of a request that has committed under the refused ID.
//
// The workload omits the trigger of K346, for which the invariant is known to fail.

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

var (
	firstRetrySeed = flag.Uint64("first-retry-seed", 1, "the first seed of TestRandomRetriesCommitAtMostOnce")
	retrySeedCount = flag.Uint64("retry-seed-count", 8, "the number of seeds of TestRandomRetriesCommitAtMostOnce")
)

const (
	retryTileNames = "abcd"
	retryStepCount = 24
	// upgradeRetention is that of the runs that wait for it after the finalization. It exceeds the time of all steps.
	upgradeRetention = 3 * time.Minute
)

// retryLayout has one letter for each added tile, and for each member of the strip "block". fieldKind is as in blockDefinition.
type retryLayout struct{ tiles, members, fieldKind string }

func (l retryLayout) edit(file *topology.File) {
	if l.fieldKind != "" {
		file.Fields = append(file.Fields, topology.FieldSpec{Name: "holder", Type: "text", Exclusive: new(l.fieldKind == "exclusive")})
	}
	for _, name := range l.tiles {
		tile := topology.TileSpec{Name: string(name), Node: fmt.Sprint("n", name%3), PrivateStrips: []string{"depot-" + string(name)}}
		if l.members == tile.Name {
			tile.PrivateStrips = append(tile.PrivateStrips, "block")
		}
		file.Tiles = append(file.Tiles, tile)
	}
	for index := 1; index < len(l.members); index++ {
		tiles := strings.Split(l.members[index-1:index+1], "")
		file.Overlaps = append(file.Overlaps, topology.OverlapSpec{Name: strings.Join(tiles, "-"), Tiles: tiles, Strips: []topology.StripSpec{{Name: "block"}}})
	}
}

func filterTileNames(isSelected func(name string) bool) string {
	return strings.Join(slices.DeleteFunc(strings.Split(retryTileNames, ""), func(name string) bool { return !isSelected(name) }), "")
}

type retryProducer struct {
	// stamp is 0 for an ID without one. clockLead is that of the producer's clock.
	stamp, sequence uint64
	clockLead       time.Duration
	name            string
}

// retryOperation is one write of the application, under all of its IDs.
type retryOperation struct {
	version *sheafv1.Version
	history []string
}

// retryRequest is an operation under one ID. A proxy may deliver it at any later time.
type retryRequest struct {
	*retryOperation
	message                 *sheafv1.WriteRequest
	stamp                   uint64
	sentAt                  time.Time
	hasCommitted, isRenewed bool
}

type retryRun struct {
	*routeFixture
	random    *rand.Rand
	layout    retryLayout
	producers map[string]*retryProducer
	requests  []*retryRequest
	// finalizedAt is in the future until the finalization, and zero once that no longer restricts the applies.
	finalizedAt time.Time
}

func (r *retryRun) chooseTile(names string) string { return string(names[r.random.IntN(len(names))]) }

func (r *retryRun) chooseNode() *testNode {
	return []*testNode{r.west, r.central, r.east}[r.random.IntN(3)]
}

func (r *retryRun) chooseLayout() retryLayout {
	next := r.layout
	removeTile := func(names, name string) string { return strings.ReplaceAll(names, name, "") }
	switch choice := r.random.IntN(10); {
	case next.fieldKind == "":
		next.fieldKind = []string{"exclusive", "exclusive", "exclusive", "ordinary"}[r.random.IntN(4)]
	case len(next.members) < 2 || choice < 2:
		next.members = filterTileNames(func(name string) bool { return strings.Contains(next.members, name) || r.random.IntN(4) > 0 })
		next.tiles = filterTileNames(func(name string) bool { return strings.Contains(next.tiles+next.members, name) })
	case choice < 3 || next.fieldKind == "ordinary":
		next.fieldKind = ""
	case choice < 5:
		next.members = next.members[1:] // The first is usually the deciding tile.
	case choice < 6:
		next.members = ""
	case choice < 8:
		next.tiles, next.members = removeTile(next.tiles, r.chooseTile(next.members)), ""
	default:
		name := r.chooseTile(next.members)
		next.tiles, next.members = removeTile(next.tiles, name), removeTile(next.members, name)
	}
	return next
}

func (r *retryRun) applyLayout(next retryLayout) {
	request := &sheafv1.ApplyTopologyRequest{File: r.firstFile, DeleteData: true, Revert: true}
	_, err := r.west.applyEdits(r.t, request, r.generation+1, setBaseGeneration(r.generation), next.edit)
	if r.t.Logf("apply %+v: %v", next, err); err != nil {
		return
	}
	r.requests = slices.DeleteFunc(r.requests, func(request *retryRequest) bool {
		isAdded := strings.Contains(next.tiles, request.message.Tile) && !strings.Contains(r.layout.tiles, request.message.Tile)
		return isAdded && topology.ConvertToClockTime(request.stamp) > uint64(time.Now().Add(10*time.Minute-5*time.Second).UnixMilli())
	})
	r.layout, r.generation = next, r.generation+1
	time.Sleep(time.Duration(100+r.random.IntN(900)) * time.Millisecond)
}

// sendNewRequest sends operation under the tile's present ID. A refusal of that first attempt permits up to renewalCount new IDs.
func (r *retryRun) sendNewRequest(tile string, operation *retryOperation, renewalCount int) {
	p := r.producers[tile]
	p.sequence++
	message := newDispatcherRequest(tile, p.sequence, client.Put("block", "holder", "k", client.Text("train")))
	if message.ProducerId = p.name; p.stamp != 0 {
		message.ProducerId = fmt.Sprintf("@%d:%s", p.stamp, p.name)
	}
	request := &retryRequest{retryOperation: operation, message: message, stamp: p.stamp, sentAt: time.Now()}
	advice, permitsRenewal := r.deliverRequest(request)
	if advice == 0 || permitsRenewal {
		r.requests = append(r.requests, request) // Otherwise only a client without a proxy may renew, and it has no duplicates.
	}
	if advice != 0 && renewalCount > 0 {
		r.renewRequest(request, advice, renewalCount-1)
	}
}

func (r *retryRun) renewRequest(request *retryRequest, advice uint64, renewalCount int) {
	request.isRenewed = true
	r.startProducer(request.message.Tile, advice, r.producers[request.message.Tile].clockLead)
	r.sendNewRequest(request.message.Tile, request.retryOperation, renewalCount)
}

func (r *retryRun) startProducer(tile string, minStamp uint64, clockLead time.Duration) {
	stamp := max(minStamp, uint64(time.Now().Add(clockLead).UnixMilli()))
	r.producers[tile] = &retryProducer{stamp: stamp, clockLead: clockLead, name: fmt.Sprint("p", r.random.Uint32())}
}

// deliverRequest checks the invariant. advice is 0 unless the request is refused as expired. permitsRenewal applies behind a proxy.
func (r *retryRun) deliverRequest(request *retryRequest) (advice uint64, permitsRenewal bool) {
	response, err := r.chooseNode().client.Write(r.t.Context(), request.message)
	failure, isFailure := errors.AsType[*connect.Error](err)
	var ageMs uint64
	if isFailure && failure.Meta().Get(sheafv1.OutcomeHeader) == "refused" {
		advice, ageMs = sheafv1.ParseExpiryHeaders(failure.Meta())
	}
	request.history = append(request.history, fmt.Sprintf("generation %d, tile %s, %s sequence %d: %v, %v, age %d ms",
		r.generation, request.message.Tile, request.message.ProducerId, request.message.GetSequence(), response.GetResults(), err, ageMs))
	permitsRenewal = advice != 0 && time.Since(request.sentAt).Milliseconds() < int64(ageMs)
	if permitsRenewal && request.hasCommitted {
		r.t.Fatalf("the expiry permits a new ID for a committed request:\n%s", strings.Join(request.history, "\n"))
	}
	if err == nil {
		actual, expected := response.Results[0].Version, request.version
		hasOtherOrigin := actual.GetOrigin() != "" && expected.GetOrigin() != "" && actual.Origin != expected.Origin
		if expected != nil && (!request.hasCommitted || hasOtherOrigin || actual.GetTimestamp() != expected.Timestamp) {
			r.t.Fatalf("the operation has committed twice:\n%s", strings.Join(request.history, "\n"))
		}
		request.version, request.hasCommitted = actual, true
	}
	return advice, permitsRenewal
}

func (r *retryRun) sendRequests() {
	for range 3 * min(len(r.layout.members), 1) {
		tile := r.chooseTile(r.layout.members)
		if r.producers[tile] == nil || r.random.IntN(8) == 0 {
			r.startProducer(tile, 0, []time.Duration{0, 0, time.Minute, -time.Minute}[r.random.IntN(4)])
			if r.random.IntN(6) == 0 {
				r.producers[tile].stamp = 0
			}
		}
		r.sendNewRequest(tile, &retryOperation{}, 4)
	}
	for range 8 * min(len(r.requests), 1) {
		recent := r.requests[max(len(r.requests)-[]int{6, 16, 100}[r.random.IntN(3)], 0):]
		request := recent[r.random.IntN(len(recent))]
		if advice, permitsRenewal := r.deliverRequest(request); permitsRenewal && !request.isRenewed {
			r.renewRequest(request, advice, 4)
		}
	}
}

func (r *retryRun) changeOwners() {
	switch choice := r.random.IntN(12); {
	case choice < 2 && r.layout.tiles != "":
		tile, target := r.chooseTile(r.layout.tiles), r.chooseNode().local.Self.Name
		r.t.Logf("move %s to %s: %v", tile, target, connectStore(r.t, r.west).MoveTile(r.t.Context(), tile, target, nil))
	case choice == 2:
		isolated := r.chooseNode()
		r.t.Logf("isolate %s", isolated.local.Self.Name)
		isolated.isIsolated.Store(true)
		time.Sleep(2 * time.Second)
		isolated.isIsolated.Store(false)
		time.Sleep(2 * time.Second)
	case choice < 6 && time.Now().Before(r.finalizedAt):
		r.t.Log("finalize")
		r.finalizeUpgrade()
		r.finalizedAt = time.Now()
	case choice < 8 && !r.finalizedAt.IsZero() && time.Now().After(r.finalizedAt):
		r.t.Log("wait until the retries from before the finalization have ended")
		time.Sleep(upgradeRetention)
		r.finalizedAt, r.requests = time.Time{}, nil
	}
}

func startRetryRun(t *testing.T, seed uint64, configure func(*node.Config)) *retryRun {
	c := startClusterWithOptions(t, clusterOptions{failsOver: true, configure: func(config *node.Config) {
		config.DisableBalancing = true
		configure(config)
	}})
	fixture := &routeFixture{c, t, c.west.getFirstGeneration(t), 1}
	return &retryRun{routeFixture: fixture, random: rand.New(rand.NewPCG(seed, 0)), producers: map[string]*retryProducer{}}
}

func TestRandomRetriesCommitAtMostOnce(t *testing.T) {
	for seed := *firstRetrySeed; seed < *firstRetrySeed+*retrySeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				hasSmallTables, startsAtVersion6 := seed%3 == 0, seed%4 == 0
				r := startRetryRun(t, seed, func(config *node.Config) {
					if hasSmallTables {
						config.MaxProducerCount = routeFixtureProducerCount
					}
					if startsAtVersion6 {
						config.InitialClusterVersion, config.ProducerRetention = 6, upgradeRetention
					}
				})
				if startsAtVersion6 {
					r.finalizedAt = time.Now().Add(time.Hour)
				}
				r.applyLayout(retryLayout{retryTileNames, retryTileNames, "exclusive"})
				for range retryStepCount {
					r.sendRequests()
					r.changeOwners()
					r.applyLayout(r.chooseLayout())
				}
			})
		})
	}
}
