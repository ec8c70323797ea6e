package topology

const (
	// MaxClockIssueTime is the highest issue time that a producer can take from its clock. It is in the year 33658.
	MaxClockIssueTime = 1e15
	// issueTimeRange is the number of higher issue times that one tile can admit. The ranges of 7,000 tiles with
	// one name stay below 2^53, the limit of the TypeScript client.
	issueTimeRange = 1 << 40
)

// ComputeIssueTimeLimit returns the highest issue time that a tile with the LocalTile.ReuseTime reuseTime ever admits.
// It replaces the final report of a tile that was removed without one.
func ComputeIssueTimeLimit(reuseTime uint64) uint64 {
	return max(reuseTime, MaxClockIssueTime) + issueTimeRange
}
