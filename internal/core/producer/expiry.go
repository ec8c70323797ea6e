package producer

import (
	"container/list"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// A tile with maxCountFactor times Limits.MaxCount producers of one kind refuses new ones of that kind.
	maxCountFactor = 4
	// While it has at most fewUndatedCount without an issue time, it keeps those for undatedRetentionFactor times
	// Limits.Retention, which is a day.
	fewUndatedCount        = 1024
	undatedRetentionFactor = 144
	// maxForgetCount bounds a RecordForget at 64 KiB.
	maxForgetCount = 250
	// An issue time that no clock can give may exceed the watermark only by maxIssueTimeStep. Using up
	// a tile's issue times therefore takes a million or more consecutive expiries.
	maxIssueTimeStep = 1 << 20
)

// parseIssueTime returns the number in a producer ID of the form "@MILLISECONDS:NAME", or 0.
func parseIssueTime(name string) uint64 {
	prefix, _, hasColon := strings.Cut(name, ":")
	digits, hasAt := strings.CutPrefix(prefix, "@")
	if issueTime, err := strconv.ParseUint(digits, 10, 64); hasColon && hasAt && err == nil {
		return issueTime
	}
	return 0
}

// Admission is the decision on a new request of a producer.
type Admission uint8

// The decisions. All but the first refuse the request.
const (
	AdmissionGranted Admission = iota
	// AdmissionExpired is final. Every later owner has the same watermark, so it needs no confirmation.
	AdmissionExpired
	// AdmissionExpiring lasts until a RecordForget has committed or failed.
	AdmissionExpiring
	AdmissionInvalid
	AdmissionFull
)

// CheckAdmission refuses a new request of a producer that the tile has forgotten, or has no room for. message is for the client.
func (t *Table) CheckAdmission(tileName, name string, now time.Duration, wallClock uint64) (admission Admission, message string) {
	p, mayLackReceipts := t.Find(name), t.isRefusedByLossWindow(name, now)
	if name == "" || p != nil && !p.isForgotten && !mayLackReceipts {
		return AdmissionGranted, ""
	}
	switch issueTime := parseIssueTime(name); {
	case p == nil && IsRouteName(name) && t.getList(name, 0).Len() >= maxCountFactor*t.limits.MaxCount:
		return AdmissionFull, fmt.Sprintf("tile %q remembers the claims of %d producers, which is its limit; reuse an ID, or use IDs of the form @MILLISECONDS:NAME",
			tileName, t.getList(name, 0).Len())
	case mayLackReceipts, p == nil && (issueTime != 0 && issueTime <= t.watermark || issueTime == 0 && t.isInRetryWindow(now)):
		expiry := t.DescribeExpiry(now, wallClock).LimitAge(name)
		// The clients of cluster version 5 parse both numbers of this message.
		return AdmissionExpired, fmt.Sprintf(
			"producer %q has expired, and the outcomes of its requests sent at least %d ms ago are no longer known; use a new ID with a stamp above %d",
			name, expiry.AgeMs, expiry.MinIssueTime-1)
	case p != nil || issueTime != 0 && t.forgetting != nil && issueTime <= t.forgetting.watermark:
		return AdmissionExpiring, fmt.Sprintf("producer %q is about to expire; retry", name)
	case issueTime > t.computeMaxValidIssueTime():
		return AdmissionInvalid, fmt.Sprintf("producer %q has the stamp %d, expected milliseconds since 1970", name, issueTime)
	case t.getList(name, issueTime).Len() >= maxCountFactor*t.limits.MaxCount:
		return AdmissionFull, fmt.Sprintf("tile %q remembers %d producers, which is its limit; reuse an ID, or use IDs of the form @MILLISECONDS:NAME, which it can forget early",
			tileName, t.getList(name, issueTime).Len())
	}
	return AdmissionGranted, ""
}

// Expiry is what a client needs after AdmissionExpired. The zero value stands for any other outcome.
type Expiry struct {
	// MinIssueTime is the lowest that the client's next ID should have.
	MinIssueTime uint64
	// AgeMs is the least age of a request that may have committed under an ID which the table does not know.
	AgeMs uint64
}

// LimitAge returns e as the refusal of the ID name. One without an issue time gets the age 0, which lets no request be sent again under
// a new ID if a proxy may hold a duplicate: that refusal ends with a retry window, and the duplicate would then count as new.
func (e Expiry) LimitAge(name string) Expiry {
	if !HasIssueTime(name) {
		e.AgeMs = 0
	}
	return e
}

// DescribeExpiry returns the Expiry for a producer that CheckAdmission has refused with AdmissionExpired.
func (t *Table) DescribeExpiry(now time.Duration, wallClock uint64) Expiry {
	age := max(now-t.lastUnknownRequestTime, 0)
	return Expiry{MinIssueTime: t.computeAdvisedIssueTime(wallClock) + 1, AgeMs: uint64(age.Milliseconds())}
}

// ComputePresentIssueTime returns the issue time in the tile's range that corresponds to wallClock.
func (t *Table) ComputePresentIssueTime(wallClock uint64) uint64 {
	return max(t.computeAdvisedIssueTime(wallClock), wallClock/1000)
}

// GetClockTime returns the Unix milliseconds that the ID name stands for, or 0.
func GetClockTime(name string) uint64 { return topology.ConvertToClockTime(parseIssueTime(name)) }

// ComputeIssueTimeBound returns an issue time of the table's range that covers wallClock and each ID whose GetClockTime is at most
// unixMilliseconds.
func (t *Table) ComputeIssueTimeBound(unixMilliseconds, wallClock uint64) uint64 {
	return max(t.ComputePresentIssueTime(wallClock), topology.ConvertToIssueTimeBound(t.floor, unixMilliseconds))
}

// MayBeKnownElsewhere reports that the table lacks the producer with name, and that it may have been in use at issueTime, a result
// of ComputeIssueTimeBound. One without an issue time may be so until the retention has passed.
func (t *Table) MayBeKnownElsewhere(name string, issueTime, wallClock uint64) bool {
	if name == "" || t.Find(name) != nil {
		return false
	}
	if own := parseIssueTime(name); own != 0 {
		return own <= issueTime
	}
	return t.ComputePresentIssueTime(wallClock) <= issueTime+uint64(t.limits.Retention.Milliseconds())
}

func (t *Table) computeMaxValidIssueTime() uint64 {
	maxClockTime := max(topology.MaxClockIssueTime, topology.ConvertToIssueTime(t.floor, math.MaxUint64)+maxIssueTimeStep)
	return min(max(maxClockTime, t.watermark+maxIssueTimeStep), topology.ComputeIssueTimeLimit(t.floor))
}

// computeAdvisedIssueTime returns the issue time that a refused client should exceed. A tile with a reused name or a recreated log may refuse
// correct clocks, and nothing else may distinguish the IDs of a program's processes. Its advice therefore follows wallClock, or the
// highest issue time that the table has held while the watermark is ahead of that.
func (t *Table) computeAdvisedIssueTime(wallClock uint64) uint64 {
	if t.floor == 0 {
		return t.watermark
	}
	if clockTime := topology.ConvertToIssueTime(t.floor, wallClock/1000); clockTime > t.watermark {
		return clockTime
	}
	return max(t.watermark, min(t.maxIssueTime, t.computeMaxValidIssueTime()-maxIssueTimeStep/2))
}

// IsOverLimit reports that BeginForgetting should run now.
func (t *Table) IsOverLimit() bool { return t.dated.Len() > t.limits.MaxCount }

// forgetting is a pending RecordForget.
type forgetting struct {
	producers []*Producer
	watermark uint64
}

// BeginForgetting selects the idle producers, and those with an issue time that exceed their limit. Unless it returns nil,
// the caller must log the record and then call FinishForgetting.
func (t *Table) BeginForgetting(now time.Duration, wallClock uint64) *stored.Record {
	if t.forgetting != nil {
		return nil
	}
	f, retention, maxCount := forgetting{watermark: t.watermark}, t.limits.Retention, t.limits.MaxCount
	var names []string
	// getOldest returns nil if the record is full.
	getOldest := func(queue *list.List) *Producer {
		if queue.Len() == 0 || len(f.producers) == maxForgetCount || queue.Front().Value.(*Producer).firstPending != nil {
			return nil
		}
		return queue.Front().Value.(*Producer)
	}
	forget := func(p *Producer) {
		t.getList(p.name, p.issueTime).Remove(p.element)
		p.isForgotten, f.watermark, f.producers, names = true, max(f.watermark, p.issueTime), append(f.producers, p), append(names, p.name)
	}
	// A full table loses a sixteenth at once, so that not every new producer costs a record.
	for keptCount, p := 0, getOldest(&t.dated); p != nil; p = getOldest(&t.dated) {
		isOverLimit := t.dated.Len() > maxCount-maxCount/16
		if !isOverLimit && now-p.usedAt < retention {
			break
		}
		// Forgetting an issue time in the future would make the tile refuse the IDs of clients with a correct clock.
		if p.issueTime > max(topology.ConvertToIssueTime(t.floor, wallClock/1000), f.watermark) && (!isOverLimit || keptCount <= maxCount/16) {
			t.markUsed(p.name, now)
			keptCount++
		} else {
			forget(p)
		}
	}
	for _, queue := range [...]*list.List{&t.undated, &t.routes, &t.refusals} {
		for p := getOldest(queue); p != nil; p = getOldest(queue) {
			isFew := queue.Len() <= min(fewUndatedCount, maxCount)
			if idleTime := now - p.usedAt; idleTime < retention || isFew && idleTime < undatedRetentionFactor*retention {
				break
			}
			forget(p)
		}
	}
	for p := getOldest(&t.sharedRoutes); p != nil && now-p.usedAt >= retention+sharedRouteRefreshInterval; p = getOldest(&t.sharedRoutes) {
		forget(p)
	}
	if len(names) == 0 {
		return nil
	}
	t.forgetting, t.latest = new(f), nil
	return &stored.Record{Type: stored.RecordForget, Watermark: f.watermark, Forgotten: names}
}

// FinishForgetting ends the pending RecordForget. It reports whether that has committed and was full, so that another is due.
func (t *Table) FinishForgetting(isCommitted bool) (hasMore bool) {
	f := t.forgetting
	if t.forgetting = nil; !isCommitted {
		for _, p := range slices.Backward(f.producers) {
			p.isForgotten, p.element = false, t.getList(p.name, p.issueTime).PushFront(p)
		}
		return false
	}
	t.watermark = f.watermark
	for _, p := range f.producers {
		t.lastUnknownRequestTime = max(t.lastUnknownRequestTime, p.usedAt)
		t.removeProducer(p)
	}
	return len(f.producers) == maxForgetCount
}
