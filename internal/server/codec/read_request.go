package codec

import (
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	defaultReadTimeout       = 100 * time.Millisecond
	defaultHeartbeatInterval = 250 * time.Millisecond
	// minHeartbeatInterval keeps an idle watch from spending the agreement budget.
	minHeartbeatInterval = 10 * time.Millisecond
	// maxDuration bounds how long the node keeps a read whose client has gone.
	maxDuration = time.Minute
)

// ResolveTimeout validates a timeoutMs, for which 0 means defaultTimeout.
func ResolveTimeout(milliseconds uint32, defaultTimeout time.Duration) (time.Duration, error) {
	return resolveDuration("timeoutMs", milliseconds, defaultTimeout, time.Millisecond)
}

func resolveDuration(parameter string, milliseconds uint32, defaultDuration, minDuration time.Duration) (time.Duration, error) {
	if milliseconds == 0 {
		return defaultDuration, nil
	}
	duration := time.Duration(milliseconds) * time.Millisecond
	if duration < minDuration || duration > maxDuration {
		return 0, newInvalidArgument("%s is %d, expected %d to %d",
			parameter, milliseconds, minDuration.Milliseconds(), maxDuration.Milliseconds())
	}
	return duration, nil
}

// ReadOptions is what ReadOverlapRequest and ReadTileRequest have in common.
type ReadOptions interface {
	GetTile() string
	GetTimeoutMs() uint32
	GetSession() string
	GetAllowStale() bool
}

// ResolveReadOptions validates the timeout and the session of a read of the tile.
func ResolveReadOptions(origin uint64, route *topology.Route, options ReadOptions) (timeout time.Duration, minPosition uint64, err error) {
	if timeout, err = ResolveTimeout(options.GetTimeoutMs(), defaultReadTimeout); err == nil {
		minPosition, err = decodeSession(origin, route, options.GetSession())
	}
	return timeout, minPosition, err
}

// ResolveReadOverlap validates message and returns its request, without Done.
func ResolveReadOverlap(local *topology.Local, message *sheafv1.ReadOverlapRequest) (*node.ReadOverlapRequest, error) {
	tile, err := resolveTile(local, message.Tile)
	if err != nil {
		return nil, err
	}
	request := &node.ReadOverlapRequest{AtVersion: message.AtVersion, Consistency: node.Consistency{AllowsStale: message.AllowStale}}
	if request.Overlap, err = resolveOverlap(local, tile, message.Overlap); err != nil {
		return nil, err
	}
	if request.Timeout, request.MinPosition, err = ResolveReadOptions(local.Origin, local.GetRoute(tile.ID), message); err != nil {
		return nil, err
	}
	return request, nil
}

// ResolveReadTile validates message and returns its request, without Done.
func ResolveReadTile(local *topology.Local, message *sheafv1.ReadTileRequest) (*TileRead, error) {
	tile, err := resolveTile(local, message.Tile)
	if err != nil {
		return nil, err
	}
	if err := checkKeyCount(len(message.Keys)); err != nil {
		return nil, err
	}
	if message.Probe && len(message.Strips)+len(message.Keys) > 0 {
		return nil, newInvalidArgument("probe is set with %d strips and %d keys, expected none", len(message.Strips), len(message.Keys))
	}
	request := &node.ReadTileRequest{Tile: tile, IsLocal: message.Local, Consistency: node.Consistency{AllowsStale: message.AllowStale}}
	request.IsProbe = message.Probe
	request.Strips, err = resolveDistinct("strips", message.Strips, func(stripName string) (*topology.LocalStrip, error) {
		return resolveStrip(local, tile, stripName)
	})
	if err != nil {
		return nil, err
	}
	request.Keys, err = resolveDistinct("keys", message.Keys, func(key *sheafv1.CellKey) (node.Key, error) {
		return resolveKey(local, tile, key.GetStrip(), key.GetField(), key.GetKey())
	})
	if err != nil {
		return nil, err
	}
	if request.Timeout, request.MinPosition, err = ResolveReadOptions(local.Origin, local.GetRoute(tile.ID), message); err != nil {
		return nil, err
	}
	read := &TileRead{ReadTileRequest: request}
	return read, read.decodePageToken(message.PageToken)
}

// ResolveWatch validates message and returns its request, without Sink.
func ResolveWatch(local *topology.Local, message *sheafv1.WatchRequest) (*node.WatchRequest, error) {
	if IsDistrict(message) {
		return nil, ErrDistrictNeedsForwarding
	}
	tile, err := resolveTile(local, message.Tile)
	if err != nil {
		return nil, err
	}
	request := &node.WatchRequest{Tile: tile, Overlaps: tile.Overlaps}
	if len(message.Overlaps) > 0 {
		request.Overlaps, err = resolveDistinct("overlaps", message.Overlaps, func(overlapName string) (*topology.LocalOverlap, error) {
			return resolveOverlap(local, tile, overlapName)
		})
		if err != nil {
			return nil, err
		}
	}
	return completeWatch(request, message)
}

// completeWatch adds the durations and the digests of message to a request that has its overlaps.
func completeWatch(request *node.WatchRequest, message *sheafv1.WatchRequest) (_ *node.WatchRequest, err error) {
	if request.Timeout, request.HeartbeatInterval, err = ResolveWatchDurations(message); err != nil {
		return nil, err
	}
	if len(message.ResumeDigests) > 0 {
		request.ResumesWithChanges = message.ResumeWithChanges
		for _, overlap := range request.Overlaps {
			request.ResumeDigests = append(request.ResumeDigests, message.ResumeDigests[overlap.Name])
		}
	}
	return request, nil
}

// ResolveWatchDurations validates the timeout and the heartbeat interval of a watch.
func ResolveWatchDurations(message *sheafv1.WatchRequest) (timeout, heartbeatInterval time.Duration, err error) {
	if timeout, err = ResolveTimeout(message.TimeoutMs, defaultReadTimeout); err == nil {
		heartbeatInterval, err = resolveDuration("heartbeatIntervalMs", message.HeartbeatIntervalMs, defaultHeartbeatInterval, minHeartbeatInterval)
	}
	return timeout, heartbeatInterval, err
}
