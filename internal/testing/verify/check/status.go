package check

import (
	"math"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
)

// overlapStatus is a ReadOverlapResponse, an OverlapState or a WatchEvent.
type overlapStatus interface {
	GetStatus() sheafv1.OverlapStatus
	GetVersion() uint64
	GetReason() sheafv1.UnsettledReason
	GetResidual() float64
}

// checkStatus requires a current read to be agreed with a version, or unsettled with a reason. It returns
// true if the read is agreed.
func (c *checker) checkStatus(record *history.Record, overlap *model.Overlap, status overlapStatus) bool {
	c.countCase(RuleStatus)
	hasVersion, hasReason := status.GetVersion() > 0, status.GetReason() != sheafv1.UnsettledReason_UNSETTLED_REASON_UNSPECIFIED
	agreed := status.GetStatus() == sheafv1.OverlapStatus_OVERLAP_STATUS_AGREED && hasVersion && !hasReason
	unsettled := status.GetStatus() == sheafv1.OverlapStatus_OVERLAP_STATUS_UNSETTLED && !hasVersion && hasReason
	if !agreed && !unsettled {
		c.addViolation(RuleStatus, record, "overlap %q has status %s with version %d and reason %s",
			overlap.Name, status.GetStatus(), status.GetVersion(), status.GetReason())
	}
	if residual := status.GetResidual(); residual < 0 || math.IsNaN(residual) {
		c.addViolation(RuleStatus, record, "overlap %q has residual %v, expected a norm", overlap.Name, residual)
	}
	return agreed
}
