package wire

// These need version.OverloadNotices.
const (
	// TypeOverloadNotice says that its sender lacks CPU time, and how much of a core its process uses. Unlike TypeLagNotice, it
	// postpones no failover.
	//
	//	| type: 1 | percent, at most 100: 1 |
	TypeOverloadNotice MessageType = 121
	// TypeSpareCPUTime is the reply of a backup whose process uses far less.
	//
	//	| type: 1 |
	TypeSpareCPUTime MessageType = 122
)
