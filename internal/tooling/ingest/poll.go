package ingest

import (
	"cmp"
	"context"
	"slices"
	"time"

	realtime "github.com/MobilityData/gtfs-realtime-bindings/golang/gtfs"
)

// maxRoundDelay is how long a response waits for those of the other feeds. A later one gets a round of its own.
const maxRoundDelay = time.Second

// fetchResult has either feed or err.
type fetchResult struct {
	feedIndex int
	feed      *realtime.FeedMessage
	err       error
}

// feedState is what the fetches of one source have shown.
type feedState struct {
	// listings are those of the last response.
	listings []*listing
	// resultTime is that of the last round with a result. isCurrent is false if that was an error or an outdated response.
	resultTime time.Time
	isCurrent  bool
	// isAuthoritative is isCurrent, except that it holds for any response of a recording.
	isAuthoritative bool
	// newestSeconds is the greatest timestamp of any response that was not in the future.
	newestSeconds uint64
}

// pollSource sends the result of each fetch, until ctx ends.
func (i *Ingester) pollSource(ctx context.Context, feedIndex int) {
	source := i.options.Sources[feedIndex]
	for {
		nextFetch := time.After(i.options.Interval)
		feed, err := source.Fetch(ctx, i.options.Headers[source])
		select {
		case i.results <- fetchResult{feedIndex, feed, err}:
		case <-ctx.Done():
			return
		}
		if i.options.Interval == 0 {
			return
		}
		select {
		case <-nextFetch:
		case <-ctx.Done():
			return
		}
	}
}

// receiveResults returns at most one result of each source, in their order, and none once ctx has ended.
func (i *Ingester) receiveResults(ctx context.Context) (results []fetchResult) {
	if i.results == nil {
		i.results = make(chan fetchResult)
		for feedIndex := range i.feeds {
			go i.pollSource(ctx, feedIndex)
		}
	}
	var timeout <-chan time.Time
	for hasTimedOut := false; !hasTimedOut && len(results) < len(i.feeds); {
		select {
		case result := <-i.results:
			results = append(slices.DeleteFunc(results, func(earlier fetchResult) bool { return earlier.feedIndex == result.feedIndex }), result)
			if timeout == nil && i.options.Interval > 0 {
				timeout = time.After(min(maxRoundDelay, i.options.Interval/2))
			}
		case <-timeout:
			hasTimedOut = true
		case <-ctx.Done():
			return nil
		}
	}
	slices.SortFunc(results, func(a, b fetchResult) int { return cmp.Compare(a.feedIndex, b.feedIndex) })
	return results
}

// recordResult counts every vehicle as omitted by a current response. The caller then resets the listed ones.
// The first response that omits a vehicle starts its duration, and the time of an outage is never added.
func (i *Ingester) recordResult(result fetchResult, now time.Time) {
	state := &i.feeds[result.feedIndex]
	elapsed := now.Sub(state.resultTime)
	if !state.isCurrent {
		elapsed = min(elapsed, i.options.Interval)
	}
	state.resultTime, state.isCurrent, state.isAuthoritative = now, false, i.options.IsRecording && result.feed != nil
	if result.feed == nil {
		return
	}
	// A response is outdated if it is older than MaxAge or than an earlier one, as from a cache.
	seconds := findFeedTimestamp(result.feed, now)
	if seconds != 0 && (seconds < state.newestSeconds || now.Sub(convertTimestamp(seconds)) > i.options.MaxAge) {
		return
	}
	state.isCurrent, state.isAuthoritative, state.newestSeconds = true, true, max(state.newestSeconds, seconds)
	for _, v := range i.vehicles {
		if duration, isOmitted := v.unlistedDurations[result.feedIndex]; isOmitted {
			v.unlistedDurations[result.feedIndex] = duration + elapsed
		} else {
			v.unlistedDurations[result.feedIndex] = 0
		}
	}
}

// findFeedTimestamp returns the greatest timestamp of the header and the vehicles that is not in the future, or 0.
func findFeedTimestamp(feed *realtime.FeedMessage, now time.Time) (newestSeconds uint64) {
	timestamps := []uint64{feed.Header.GetTimestamp()}
	for _, entity := range feed.Entity {
		timestamps = append(timestamps, entity.GetVehicle().GetTimestamp())
	}
	for _, seconds := range timestamps {
		if convertTimestamp(seconds).Sub(now) <= maxClockSkew {
			newestSeconds = max(newestSeconds, seconds)
		}
	}
	return newestSeconds
}
