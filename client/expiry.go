package client

import (
	"errors"
	"regexp"
	"strconv"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
)

// expiry is a tile's final refusal of a producer ID. The tile has forgotten the ID, or an earlier tile with its name may have known it.
type expiry struct {
	// minIssueTime is the lowest that a new ID should have.
	minIssueTime uint64
	// ageMs is the least age of a request that may have committed under the refused ID.
	ageMs uint64
}

// expiryPattern matches the refusal of a node of cluster version 5, which has both numbers only in its message.
var expiryPattern = regexp.MustCompile(
	`requests sent at least (\d{1,18}) ms ago are no longer known; use a new ID with a stamp above (\d{1,18})$`)

func parseExpiry(err error) (refusal expiry, isExpiry bool) {
	coded, isCoded := errors.AsType[*connect.Error](err)
	if !isCoded || coded.Code() != connect.CodeOutOfRange {
		return expiry{}, false
	}
	refusal.minIssueTime, refusal.ageMs = sheafv1.ParseExpiryHeaders(coded.Meta())
	if refusal.minIssueTime != 0 {
		return refusal, true
	}
	numbers := expiryPattern.FindStringSubmatch(coded.Message())
	if numbers == nil {
		return expiry{}, false
	}
	// The pattern admits only numbers that fit.
	ageMs, _ := strconv.ParseUint(numbers[1], 10, 64)
	watermark, _ := strconv.ParseUint(numbers[2], 10, 64)
	return expiry{minIssueTime: watermark + 1, ageMs: ageMs}, true
}

// invalidStampPattern matches the refusal of an ordinary request whose ID has an issue time above the tile's range.
var invalidStampPattern = regexp.MustCompile(`has the stamp \d+, expected milliseconds since 1970$`)

// isInvalidStampRefusal reports that the called tile refuses every ordinary request of the ID, as it does after an expiry.
func isInvalidStampRefusal(err error) bool {
	coded, isCoded := errors.AsType[*connect.Error](err)
	return isCoded && coded.Code() == connect.CodeInvalidArgument && invalidStampPattern.MatchString(coded.Message())
}

// mayCover reports that a request sent since callTime may have committed under the refused ID.
func (e expiry) mayCover(callTime time.Time) bool {
	elapsed := time.Since(callTime)
	// The margin allows for clocks with different rates.
	return uint64((elapsed + elapsed/16).Milliseconds()) >= e.ageMs
}
