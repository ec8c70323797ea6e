package check

import (
	"math"
	"slices"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
)

// The limits of the client API.
const (
	maxKeyBytes         = 256
	maxTextBytes        = 64 << 10
	maxIntegerMagnitude = 1 << 53
)

// checkWriteError requires an invalid request to be refused with its documented code, and a valid one never
// to be called invalid. It returns true if the request is valid.
func (c *checker) checkWriteError(record *history.Record, message *sheafv1.WriteRequest) bool {
	expected, failure := c.findExpectedCode(message), record.Failure
	if failure != nil && failure.Refused {
		c.countCase(RuleNoEffect)
	}
	if isOutageFailure(failure) || failure != nil && failure.Code == connect.CodeResourceExhausted || c.isUnknownAtNode(record) {
		return expected == 0
	}
	c.countCase(RuleErrors)
	switch {
	case expected == 0 && failure != nil && slices.Contains(callerErrorCodes, failure.Code):
		c.addViolation(RuleErrors, record, "a valid write failed with %s", failure.Code)
	case expected != 0 && (failure == nil || failure.Code != expected || !failure.Refused):
		c.addViolation(RuleErrors, record, "an invalid write was not refused with %s", expected)
	}
	return expected == 0
}

// callerErrorCodes blame the caller, so a valid call never gets one.
var callerErrorCodes = []connect.Code{connect.CodeNotFound, connect.CodeInvalidArgument}

// checkReadError judges the failure of a valid read. Being unsettled is not an error.
func (c *checker) checkReadError(record *history.Record) {
	c.countCase(RuleErrors)
	if code := record.Failure.Code; !isOutageFailure(record.Failure) && !c.isUnknownAtNode(record) &&
		(slices.Contains(callerErrorCodes, code) || code == connect.CodeFailedPrecondition) {
		c.addViolation(RuleErrors, record, "a valid read failed with %s", code)
	}
}

// checkErrorCode requires a node's error to have a documented code, and a node that may forward a call not to
// send the client to another owner.
func (c *checker) checkErrorCode(record *history.Record) {
	failure := record.Failure
	if failure == nil || !failure.FromNode {
		return
	}
	if failure.NotOwner {
		c.report.NotOwnerRefusals++
	}
	if slices.Contains([]connect.Code{connect.CodeUnknown, connect.CodeInternal, connect.CodeUnimplemented, connect.CodeDataLoss}, failure.Code) {
		c.addViolation(RuleErrors, record, "the call failed with the undocumented code %s", failure.Code)
	} else if failure.NotOwner && failure.Code != connect.CodeUnavailable && !record.NeverForward {
		c.addViolation(RuleErrors, record, "node %q refused a call for another node's tile, expected it to forward the call", record.Node)
	}
}

// findExpectedCode returns the code for the first defect of message, or 0 if it has none.
func (c *checker) findExpectedCode(message *sheafv1.WriteRequest) connect.Code {
	tile := c.model.Tiles[message.GetTile()]
	if tile == nil {
		return connect.CodeNotFound
	}
	for _, proposed := range message.GetWrites() {
		field := c.model.Fields[proposed.GetField()]
		if field == nil || !slices.Contains(tile.Strips, c.model.Strips[proposed.GetStrip()]) {
			return connect.CodeNotFound
		}
		if len(proposed.GetKey()) > maxKeyBytes || !proposed.GetDelete() && !isValidValue(field, proposed.GetValue()) {
			return connect.CodeInvalidArgument
		}
	}
	return 0
}

func isValidValue(field *model.Field, message *sheafv1.Value) bool {
	integer, number := message.GetInteger(), message.GetNumber()
	return toValue(message).fieldType == field.Type && len(message.GetText()) <= maxTextBytes &&
		!math.IsNaN(number) && !math.IsInf(number, 0) &&
		-maxIntegerMagnitude <= integer && integer <= maxIntegerMagnitude &&
		(field.Modulus == 0 || 0 <= integer && integer < field.Modulus)
}
