package promise

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// ListRetriableRequests returns the requests with a producer that were acknowledged in the last maxAge, and whose names still
// mean the same.
func (c *Checker) ListRetriableRequests(maxAge time.Duration) (requests []*Request) {
	for _, write := range c.writes {
		request := write.request
		if request.Producer != "" && write == request.Writes[0] && request.IsAcknowledged() &&
			c.cluster.Now()-request.acknowledgedAt < maxAge &&
			c.IsDefined(request) {
			requests = append(requests, request)
		}
	}
	return requests
}

// RetrySavedRequest repeats one of source.ListRetriableRequests, which a restored snapshot holds. It requires the first
// answer again, or a refusal that leaves the outcome open.
func (c *Checker) RetrySavedRequest(source *Checker, request *Request) {
	owner, tile := c.getTile(nil, request.Tile)
	if tile == nil || tile.IdentityRevision != c.latestState.Restore.TileRevision {
		return
	}
	savedLocal, savedTile := source.getLatestDefinition(request.Tile)
	retry := source.resolveRequest(request, savedLocal, savedTile)
	retry.Tile = tile
	for index, write := range slices.Concat(request.Writes, request.Checks) {
		key := write.resolve(owner.Local, tile)
		if key.Strip == nil || key.Field == nil {
			return
		}
		retry.Writes[index].Key = key
	}
	complete := c.openCall(owner, "a retry from the saved cluster", func() {})
	retry.Done = func(results node.WriteResults, err error) {
		complete(func() { c.checkSavedRetry(source, request, results, err) })
	}
	owner.Submit(func(machine *node.Node) { machine.Write(retry) })
}

func (c *Checker) checkSavedRetry(source *Checker, request *Request, results node.WriteResults, err error) {
	c.cluster.Tracef("client", "retries %v of the saved cluster: error %v", request, err)
	if refusal, _ := errors.AsType[*node.Error](err); refusal != nil {
		if !refusal.IsRefused || refusal.Code != node.CodeUnavailable && refusal.Code != node.CodeOutOfRange {
			c.cluster.Failf("P14: the retry of %v, which the saved cluster has committed, fails: %w", request, err)
		}
		return
	}
	var actual, expected []string
	for version, supersedes := range results.All() {
		actual = append(actual, c.describeResult(version, supersedes))
	}
	for _, write := range request.Writes {
		expected = append(expected, source.describeResult(write.Version, write.Supersedes))
	}
	for range request.Checks {
		expected = append(expected, "0@"+request.Tile+" after []")
	}
	if !slices.Equal(actual, expected) {
		c.cluster.Failf("P14: the retry of %v has the results %q, expected those of the saved cluster, %q", request, actual, expected)
	}
	c.SavedRetryCount++
}

// describeResult names the origins, as a client sees them.
func (c *Checker) describeResult(version cell.Version, supersedes []cell.Version) string {
	names := c.latestTopology.IndexOrigins()
	var superseded []string
	for _, other := range supersedes {
		superseded = append(superseded, fmt.Sprintf("%d@%s", other.Timestamp, names[other.Origin]))
	}
	slices.Sort(superseded)
	return fmt.Sprintf("%d@%s after %v", version.Timestamp, names[version.Origin], superseded)
}
