package topology

const (
	// MaxClockIssueTime is the highest issue time that a producer can take from its clock. It is in the year 33658.
	MaxClockIssueTime = 1e15
	// issueTimeRange is the number of higher issue times that one tile can admit. The ranges of 900 tiles with
	// one name stay below 2^53, the limit of the TypeScript client.
	issueTimeRange = 1 << 43
)

// ComputeIssueTimeLimit returns the highest issue time that a tile with the LocalTile.ReuseTime reuseTime ever admits.
// It replaces the final report of a tile that was removed without one.
func ComputeIssueTimeLimit(reuseTime uint64) uint64 {
	return max(computeIssueTimeOffset(reuseTime), MaxClockIssueTime) + issueTimeRange
}

// ConvertToIssueTime returns the issue time that stands for unixMilliseconds on a tile with the LocalTile.ReuseTime reuseTime.
// It stops in the year 2109, so that a wrong clock leaves half of the tile's range unused.
func ConvertToIssueTime(reuseTime, unixMilliseconds uint64) uint64 {
	return computeIssueTimeOffset(reuseTime) + min(unixMilliseconds, issueTimeRange/2)
}

// computeIssueTimeOffset returns the limit of the latest predecessor that was removed without a final report, or 0.
func computeIssueTimeOffset(reuseTime uint64) uint64 {
	if reuseTime < MaxClockIssueTime+issueTimeRange {
		return 0
	}
	return reuseTime - (reuseTime-MaxClockIssueTime)%issueTimeRange
}
